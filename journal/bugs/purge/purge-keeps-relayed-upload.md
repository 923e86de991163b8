# A node kept a purged file that it had published for another node's save

- **Found by** a model tester.
- **Symptom.** An upload was at one node, and its save at another, which was killed. After a purge and "erased on every node", the first node had the content in an unlinked temporary file for up to 10 minutes.
- **Cause.** Only the saving node released the published payload. It has no storage key, so no erasure selected it.
- **Fix.** The upload holds a lease of each such payload too. Its deletion, expiry or purge releases them.
- **Cost.** If an upload is deleted or evicted while another node fetches it for a save, that save gets 503.
- **Test.** The scenario `purge_keeps_relayed_upload`.
