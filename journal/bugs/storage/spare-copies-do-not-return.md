# A restart or a purge removed spare copies for good

- **Found by** an independent check of 0.4.0; a model reviewer confirmed the cause by reading the code.
- **Symptom.** A cut-off site with a dead node gave 503 for its own saves: 2 of 32 after another node's restart, and 20 of 64 after a purge.
- **Cause.** A start removes all spare copies, and a purge dropped those of its whole storage key. Only the next use of a file sent them again.
- **Fix.** An owner remembers its last 16,384 uses, and sends their chains again when a fallback holder reports a new generation of its spare copies. After its own start, the contents at the end of its logs stand for those uses.
  A purge stores the dependants among the spare copies again, as in any store. Sending them again from the owner was rejected: the fallback holder may erase the key after that.
- **Cost.** One small request to each node of the site every 5 s. A start reads the last segments of each log, 32 to 288 MiB, in the background, and the chains cross the LAN once more.
- **Test.** `spare_copies_return_after_a_restart_of_the_fallback_holder_or_of_all_nodes` and `purge_keeps_the_spare_copies_of_the_other_versions`.
