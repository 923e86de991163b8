# `cluster upgrade` passed its check, and then stopped every node

- **Found by** a model, after a renewal that installed `node.pem` without `node.key`.
- **Cause.** `node --check` read only `node.toml` and the layout.
- **Fix.** It loads what a start loads before the stores open: the certificates, the transport's options and the secret. The command also no longer waits for a lost site's nodes to become ready, which they never do.
- **Tests.** `test_bad_installation_restarts_no_node`, and `tests/upgrade/test_upgrade_command.py` for 0.4.0 under load with the default retries. The scenario `operator/cluster_upgrade_waits_for_running_lost_site` has the lost site.
