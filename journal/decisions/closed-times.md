# Closing a time without growing the log

`at=T` must select the same number forever, so before a site answers, later numbers must be bound to exceed T. That was a `Close` entry
in the depot log. A read-only token could therefore add permanent entries at every site, each with a depot name of its choice.

| option | flaw |
|---|---|
| Close at most once a second | It still grows with the duration of polling, and each read waits up to a second. |
| Close ahead, by a window that doubles | A save inside the window gets a time in the future. |
| Log one close for each number, and then rely on the leader's memory and the cluster's time | When the leader's site fails and one clock is behind, the cluster's time goes back, and an answer changes. |
| Refuse reads beyond a budget | It fails the builds of an idle depot. |
| **Vote on the close, but store it in a file that is replaced** | Two syncs at each voter, and one more stored file. |

A close now travels with a round's `Accept`, is stored before the vote, and is reported by every promise and catch-up. So each later
leader knows it, by the same intersection of quorums as for entries, and raises the time of the depot's next number.

The names must be bounded too. A depot with a change has a key of its own, and only writers create those. All others share four keys
in each partition. Such a key does not apply to imported changes, or any reader could spoil the times of every future import.

The first version sent the close in the same round as the numbers that must precede it. The simulation failed 2 of 600 seeds: a voter
kept the close of a failed round but not its entries, so an acknowledged save got a time after T. The numbers are now chosen first,
which costs one more round only while the depot has unnumbered changes. 700 seeds then passed.

5,000 reads of absent depots with names of 900 bytes grow a node of another site by 12 kB. With one file for each partition it was 1 MiB, the
blocks of 256 small files.

A vote does not show that its round succeeded, so a replica stores the times that it has answered in a second such file.

## Imports altered answered times

The exception for imports was a wrong answer: `at=2010` gave number 0 before an import, and 1 after it.

| option | flaw |
|---|---|
| Apply the shared keys to imports | About a thousand reads, or one listing of all depots, replace the times of every later import. |
| Refuse `at=T` for a depot without a change | It breaks a build that starts before its first save, and does not cover listings. |
| **A key for each absent depot, at most 64 in a partition, and 404 beyond that** | A reader can make `at=T` of other empty depots fail, but alters nothing. The file can grow to about 360 kB, by calculation. |

A listing of several depots says something about every name, so no bounded set of keys covers it. There the import keeps its times, and the entry
`Unlist` keeps the depot out of such listings through the latest listed time. Each answer is permanent, but that listing and the depot's own then differ.
The shared keys that 0.3.1 stored do not say which depot was read. Applying them to imports [replaced the times of unread depots](../bugs/git-import/import-silently-replaces-times.md), so they bind only other saves, as in 0.3.1.
