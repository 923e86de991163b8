# Clients tell two halves of a cluster apart

Two sites that force each other's loss and each add a site both grant one lock and give out one number. Until they meet, no node can know:
each receives exactly the messages of a true survivor. But a client may reach both, and the layouts already differ. Each half appends a
digest to `recovery_ids` when it gets its second site, which is before it can acknowledge anything.

| option | result |
|---|---|
| A new cluster id at each forced `mark-lost`, and a command that rebinds a workspace | Every workspace and backup would need that command after an ordinary recovery, where nothing has forked. Not built. |
| Send the whole list | It grows, and a client must compare lists to store the longest. Not built. |
| **Send the length and a digest of the list** | The node digests its own prefix of that length. A client treats ids as opaque, and keeps each as an empty file, so that concurrent processes and the Python client share a directory without a lock. |

- An id also has a digest of the cluster's `random_id` and history. Otherwise a user of two clusters would be refused at one, and so would everyone after a restore from an old `layout.json`, which has no recoveries.
- A node whose list is shorter gives 503, because it may be about to adopt the epoch. That also covers a lost site with a machine that was installed from an old `layout.json`.
- Status and membership requests ignore the header, and backup commands use only the backup's own ids. The manual's remedy runs these at both halves from one machine.
- The recovery id stays a digest of the layout instead of a random number. Two halves have different active sites, so their digests differ.
- A cluster that never recovered from one site has no id, and no header in either direction.

## What it does not replace

The plan was to delete `split`, `origin_id` and `membership/fork.rs`. Each does something that no client does. The split stops both halves when they
meet, also for users who only ever reach one. `origin_id` keeps a half from adopting the other's layout if release 0.3.0 made the recovery and so recorded
none; without it, acknowledged versions get 404.

## What stays

Two users who each reach only one half, or who send no header, can still get the same lock or number. No message passes between the halves then, by
any route, so no fix is possible. The scenarios `forced_mark_lost_splits_cluster --copy` and `old_layout_file_splits_cluster --copy` stay expected failures.
The web page keeps no id.

The test is the scenario `client_uses_both_halves_of_cluster`.
