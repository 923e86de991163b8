# One revision of the record format

Files had no identity: `copied_from` meant rename, copy, restore and pick, so each command reconstructed intent from hashes. Branches, merges, shelves and the mark of a
forced save also needed new fields. All five went into catalog format 3 at once, under one constraint: every stored id, and the id of every retry, stays.
[The storage format](../../docs/contributor/storage-format.md#ids) has the result.

## Hashing

The id hashed the postcard form of `Entry`, so even an absent new field would have changed every id. The old fields are now encoded explicitly, and tagged sections follow them only
if they are used. Postcard delimits itself, so no old input is a prefix of another. The test vectors were computed by 0.3.1's source.

An origin that equals the inferred one could have been dropped, which saves 2 bytes and keeps the id. It is kept, because readers should know what was stated and what was inferred.
The price is that a retry must repeat its origin, also across an upgrade of the client. Origins do not count toward `CHANGE_BYTES_MAX`: callers split changes by estimates, and the split is part of their keys.

## Where a file id lives

| option | why not |
|---|---|
| in every new record, set by the saving node | Old records have none, so they need a second mechanism. It costs 16 bytes in the log and on the WAN |
| walk the parents at each read | A listing would cost the length of each history |
| the address of the first version, in the index | 5 bytes instead of 16, but each read needs a second record, and the source of a merge may not be stored |
| **the id in the index, only for versions that continue a file** | chosen. A first save adds no key and no lookup. The first start rebuilds the index |

Only `restore` and `merge` can continue a version that is no parent in their change. Replicas may get that source later, so the saving node writes its id into the record. Making sources
dependencies of a change, like parents, was the alternative; it would span depots, and change catch-up, restore and recovery.

A file id is the id of the file's first version. It can thus name a version at a path that the token cannot read, as `copied_from` does. To confirm a guess with it, one needs that change's idempotency key and all its entries.

The index is marked as converted by a session record of format 3, not by the rebuild. Otherwise a crash between the two would let 0.3.1 append to a marked index, whose missing keys would mean "begins a file".

The first rule for versions without an origin gave `mv a b; cp x a` one id at two paths: `b` had it from its source, and `a` from its parent. A parent whose file is renamed in the same change is now skipped.

The saving node does not derive the ids for its reply. The replicas return theirs with their votes, which also fills the version cache of a holder that never saw the parents.

## Cost

One catalog in a release build, on tmpfs: 200 changes of 1,000 new files with paths of 55 bytes, then an edit of each. The time is the thread's CPU time to hash, apply and index a change, and to list its file ids.
The figures are medians of 9 alternating runs on a busy machine, and single runs differ by up to 50%.

| for each version | before | without origins | with origins |
|---|--:|--:|--:|
| first save: log and index | 153.4 B | 153.4 B | 155.4 B |
| first save: time | 3.7 µs | 3.5 µs | 3.4 µs |
| edit: log and index | 184.4 B | 208.8 B | 210.9 B |
| edit: time | 7.8 µs | 9.1 µs | 8.2 µs |
| lookup of an edit by its id | 6.4 µs | 7.5 µs | 7.6 µs |

A rebuild takes about 6 µs for each version, so 7 minutes for a node with 70 million. In JSON, `file_id` adds 45 bytes to each version.

There is no index from a file id to its live paths, because nothing reads one yet. It need not cost a first save anything: the `V` key of the id finds the first path, so only versions that take their id from a source need a key.

## The mark of a forced save

| option | why not |
|---|---|
| in the id | A retry that adds `force` would be a second version |
| beside the predecessors, where a replica keeps the first that it gets | Replicas would disagree forever |
| in the stamp, the earliest attempt wins | An unforced retry at a site with a slow clock would erase the mark |
| **in the stamp, a forced one wins** | chosen. Repair, digests and backups already converge on the smallest stamp |

The mark means that a lock was passed, not that `force` was sent, so that a script which always forces does not hide the saves that matter. A forced save therefore reads the locks, after it has stored its contents.
If one blocks it, it spends a WAN round trip to see whether it is stored already. After 2 s or an error it is marked and goes on, so the check never refuses it.

## Branches, merges and shelves

- A branch takes a number. Otherwise the tree at a number would not say whether the branch exists, and the digest would not cover it.
- Its id hashes all its options, so inherited ids differ if the trees can. The site and time are outside, as for a change. A refusal of unmerged heads is a check before the entry, so the only option is `takes_newest`. Purges are not consulted, because sites learn them at different times.
- A branch and a merge hold the digest of their source's number. After a restore, a number can be given again, and a merge in another depot would silently use the wrong base.
- A merge names its destination, because its entries show only some paths below it. It is in the id, because replicas must agree on it.
- A shelf's targets are typed fields. As attributes, a path of 1,024 bytes and 64 parents exceed their limit, and copies would inherit them. Each user has a depot, so its change numbers can name the shelves.
