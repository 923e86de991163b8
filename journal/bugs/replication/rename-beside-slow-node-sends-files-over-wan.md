# Beside a slow owner, a rename sent its files whole over the WAN

- **Found by** a model tester: a rename of 24 files of 4 MiB without spare copies, while one node's `fsync` took 0.6 s, sent 29.5 MB in place of 0.04 MB.
- **Cause.** A fallback holder that acts for a slow owner copied only the chain of a content's parent from it. A copy or rename needs the content itself, for which the holder asked the sending site first.
- **Fix.** Before it fetches a content, that holder copies its chain from the slow owner. For a new content without a usable transfer, that costs one round trip on the LAN.
- **Test.** The scenario `storage/rename_beside_slow_node_sends_files_over_wan`.
