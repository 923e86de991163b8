# Seeds and scripts after the fixes of the remaining bugs

All runs used development builds.

| commit | first seeds | count of each | failures |
|---|---|--:|---|
| 9d7ddf7d | 9100000, 500009100000, 750009100000 | 2,000 | 500009100087, a [fault of the checker](../decisions/gathered-reads.md); 500009100004 and 750009101986, [two steps that pass 10 s together](../bugs/requests/steps-add-their-timeouts.md) |
| 0ecbc93f | 9200000, 500009200000, 750009200000 | 4,700 | 500009201383, [a damaged content that no version names](../bugs/storage/damaged-orphan-counts-as-covered.md) |
| 0ecbc93f | 9300000, 500009300000, 750009300000 | 2,000 | 750009301324, with the same cause |

The last four of those seeds are not fixed. The nodes' code has not changed since 0ecbc93f.

The scripts of earlier bugs ran on 0ecbc93f, each with its default trigger:

| scripts | pass | the others |
|---|--:|---|
| the 148 of 0.4.0 | 147 | `retry_of_large_change_inherits_refused_directives` |
| the 184 of 0.3.0 and 0.3.1 | 171 | the nine that did not pass on 0.4.0 either; `numbered_sync_keeps_unnumbered_file`, `save_numbered_before_synced_change`, `predecessor_cycle_stops_numbering_forever` and `pending_releases_break_lock_list` |
| the 68 of 0.1.0 and 0.2.0 | 68 | |

The five named scripts set up a change that gets no number, by saving an absent predecessor beside a dead site. A node [now refuses that](../bugs/depot-log/blocked-change-stops-positions.md). All five pass with `checks_predecessors=false`.
