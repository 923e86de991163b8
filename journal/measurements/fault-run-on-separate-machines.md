# Thirty minutes of faults on separate machines

**Set-up.** 3 sites of 3 one-core virtual machines, 80 ms between sites, HTTPS and mutual TLS, installed with
`cluster init`. One recorder that reached every node ran `deltastore-bench record --saves-per-s 50` for 32 minutes.
The nodes ran commit `3dfa606`.

**Faults.** Three seeded plans of ten minutes drew about 120 faults, one every 15 s: power loss of one node or of all
nine, which drops unsynced writes and closes no connection; 7 s pauses; a site cut off; a cut link between two sites; a
one-way partition; and a partition through the middle of every site. Then, still under load, the three machines of site
c were destroyed, and replaced with empty ones.

**Result.** `deltastore-bench audit` found no violation, and all sites converged.

| | succeeded | refused or failed |
|---|---|---|
| saves, retries included | 94,900 | 8,376 `insufficient_sites`, 6,112 `unavailable`, 2,408 `outcome_unknown`, 6,812 without a reply |
| reads, read-back included | 557,484 | 6,145 `unavailable`, 8,802 without a reply |
| heads | 185,205 | 3,280 `unavailable`, 3,040 without a reply |
| versions rebuilt from a site's own disks | 284,916 | 0 |

2,326 requests took over 10 s. 2,259 went to the destroyed machines. 65 timed out in small groups; those that I compared
with the plan were at power losses, which leave a sent request without a reset. Two succeeded. No node returned an error
later than 10 s.

**A mistake of mine.** I started the replacement machines with a later build (`0ff271b`). They rebuilt everything, but
stayed at `pending_replication: 1`, because their audit sends a request that the earlier build does not know. I restarted
the other six nodes on the later build too, so the read-back ran on that one. Nothing was released between the two, but
it shows what a rolling upgrade must handle: the protocol version was not raised with the new request, and the stalled
audit logged nothing. The WAN delay was removed for most of the read-back.

## Larger clusters

Both on `7b1b6d1`, with no violation.

- 3 sites of 102 nodes, three on each one-core machine: 100 s of load, during which about 65 machines were killed, paused or,
  at one site, erased, each with its three nodes. 5,545 saves were acknowledged and read back from every site.
- 8 sites of 3 nodes on one machine, `deltastore-bench faults --sites 8`: 20 faults and 5,958 acknowledged saves.
