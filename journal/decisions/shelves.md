# Shelves

**Problem.** A trial as a studio could hand over unfinished work only with `put` to a scratch path: permanent, stored whole, and without a parent.
[The records](record-format-3.md#branches-merges-and-shelves) were specified; the routes, the commands and the rights were not.

## Storing

| question | chosen | rejected, and why |
|---|---|---|
| the request | `shelve=true` on the existing saves. The coordinator builds the change that a save would store, and converts it just before the commit | a route of its own: a second upload path, without the streaming save of one file. A node without shelves refuses the unknown parameter, so it publishes nothing |
| the key in the records' paths | a hash of that change's id | the request's idempotency key: two requests with one key and different entries would share paths |
| the name | the change's number in the author's depot | a counter of the client or the site: two sites would give one name twice. The price is a majority of sites, and gaps where a deletion took a number |
| a repeated command | a key from the workspace's id, and no state | a pending record, as in `save`: a kill between its removal and the output would give a second shelf |

A constant key has one trap: shelving the same work after `shelf delete` returns the deleted shelf. The reply says so, and the client derives the next key from that shelf's id.
A site that had not heard of the deletion would print a name that is about to vanish, so the request also reads the depot's log through the leader, and a deletion waits for its number.
A repetition can still give a second shelf if it chooses another base for a new file, as after a `sync` in between.

## Reading

A shelved content is read under its record's path, by the routes of any version. So the client's downloads, the content cache and the proxy needed no second path.
The node looks the record up and then applies the rights of its target. Deleting a shelf does not enter that decision, so neither does it enter `Call::compute_read_scope`: whoever has the id and may read the path can still read the content, until a purge.

The plan expected the reserved depots to appear in listings. The store already began the empty prefix at a space; only `PathPrefix::matches` and a backup's count included them.
Repair and backup took their hint of a base from the record's parents, which a shelf lacks, so they now use the target's.

No index leads from a path to its shelves. `purge` reads the entries of all shelves, which is less than its preview reads anyway. A listing reads the first entry of each shelf, deleted ones too, so `shelf list` defaults to one user's depot.

## Unshelving

It is `cherry-pick` with the shelf's parents as the base. The merge normally records the version that it wrote as the file's source, and the next save would then have stored a copy of a reserved path.
Keeping that source and dropping it in `save` would have exposed it to `status`, `mv` and the search for lost versions, so the write drops it.
That lost the mode on a volume without executable bits, because the state kept a mode only beside a source. It now keeps the mode of the last write.
Without a source, a new file at the old path of a rename also looked like an edit, which made the rename a copy. Such a write now marks its path as vacated.

A tester found two more faults. A copy got its source under the folded path, and was saved in lower case. And a killed `unshelve` could not be repeated if it had written one link of a chain or swap of renames,
because no merge can tell which file such a path has. The repetition now first reverts those paths if they have exactly the shelved contents.
Of about 380 kill points in 24 random shelves, 5 still end with status 1 and name a file to `revert`. Those were not analysed. In 8 constructed chains and swaps, it happened in the 4 in which a moved file with a newer edit was written first: its content is not the shelved one, so it is not reverted. 
So `unshelve` now records the values that it is about to give the paths of its chains, and the repetition reverts exactly those. That replaced the comparison with the shelf and the guess whether a chain is complete. Accepting any replaceable merge instead needs no record, but would drop an unsaved `undo`. The 380 kill points were not run again.

## Measurements

`experiments/shelves/measure.py 80`: three sites of one node on one machine, 80 ms apart, in the dev profile, on tmpfs. The load average was 60 to 150 on 32 cores, so differences under 0.1 s mean little.
Seconds, as the median and range of five edits; `save` and `shelve` alternate, and so get different edits.

| | `save` | `shelve` | `save` of the shelved edit | `sync` | `unshelve` |
|---|---|---|---|---|---|
| 101 MB PSD | 0.38 (0.28-0.44) | 0.50 (0.40-0.62) | 0.80 (0.77-1.08) | 0.34 (0.20-0.36) | 0.33 (0.24-0.43) |
| 72 MB Blender scene | 0.31 (0.25-0.39) | 0.45 (0.44-0.51) | 0.42 (0.36-0.45) | 0.22 (0.18-0.39) | 0.17 (0.11-0.23) |
| 11 MB compressed scene | 0.40 (0.32-0.52) | 0.55 (0.53-0.63) | 0.60 (0.50-1.21) | 0.16 (0.12-0.28) | 0.20 (0.10-0.47) |
| 10,000 files of 2 kB, before both changes below | 4.2 (3.9-5.3) | 4.2 (3.7-5.4) | 3.8 (2.8-4.2) | 2.4 (2.2-2.6) | 3.4 (2.8-3.5) |

A shelf sends the same bytes between sites as a save, within the difference between the edits: 1.66 and 1.54 MB for the PSD.

- The first version read the log after the commit, and took 0.24 to 0.30 s more than a save. Reading it during the commit leaves 0.12 to 0.15 s: the round trips to the leader and from there to a majority.
- `shelve` replaced the workspace's signature of the parent with that of the shelved content, which no save uses. Keeping it took the following save from 1.00 to 0.80 s, 0.63 to 0.42 s and, for the compressed scene that uses no signature, 0.47 to 0.60 s. So the gain is within the noise.
- That save still sends its delta again, and takes up to twice as long as another. It was not profiled. The likely cause is that the holders' cached head is now the shelved content, and that they check the stored copy.
- The 1 s by which `unshelve` of 10,000 files exceeds `sync` is what `shelf show` takes: JSON with two whole versions for each file. A compact page would remove most of it.

## The web page

The page compares lines itself, by Myers's algorithm with a limit of 4,000 edits. A route for that would put a quadratic search on the nodes, and the page loads no library. A Unity scene of 22 MiB takes 1.2 s in Chromium, with both downloads.
Previews of PSD, TGA, EXR and DDS were not built.

## Not done

- The simulation creates no shelves. They take the commit of a save, and the tests on real processes lose a site.
- A shelf has no record of an unsaved `merge`, and cannot be applied to another branch.
