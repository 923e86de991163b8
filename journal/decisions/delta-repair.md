# Repairing a delta as a delta

A damaged content was always stored again as a snapshot, the one form that cannot deepen a chain or close a cycle. So a few
flipped bytes multiplied a site's size.

Each record now has a rank that never changes, and a repair takes its previous base or one of smaller rank. The rank is the byte
that used to hold the depth, so old records open without a migration. An old depth is no valid rank, though: after an ancestor
was repaired as a snapshot, a later dependant got a smaller number than its base. A flag in the next byte marks strict ranks, and
old records may return only to their previous base. Segments have a new version because the old code would have taken that flag
for damage.

Seven real-size files with 15 versions, two sites, 30 flipped bytes in one node's segment, found by `deltastore verify`:

| | stored MB before | after | MB over the WAN |
|---|--:|--:|--:|
| 748b64b | 297.6 | 1,066.8 | 149.8 |
| ranks, and a content waits up to four attempts for its direct base | 150.6 | 176.5 | 36.4 |
| it waits for every damaged link below it, while that link's fetch has not failed | 150.6 | 150.6 | 10.1 |

The second row passed my test with three damaged links. With more in one chain, a link whose direct base looked intact was
fetched while a deeper one was still waiting, and came back as a snapshot. The test now damages seven.

I also first preferred the delta that had arrived whenever its base had a smaller rank. That is safe, but it stored several
edits in one delta. The previous base comes first now.

A record that is lost with its index entry has no known rank, and still returns as a snapshot.
