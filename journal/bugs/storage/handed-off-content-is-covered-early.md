# After a restart, parity could report a handed-off content as covered too early

- **Found by** a model that read the traces of [another fix](superseded-member-is-freed.md). The simulation's check had allowed it.
- **Cause.** A content can move after its new parity node has polled, and before its previous one does. The previous holder's journal normally names it, and it then holds back the lag. A restart, a new epoch or an overflow loses that, and a comparison of slots cannot show a content that has come and gone.
- **Fix.** Each reply to a poll says through which time its sender has reconciled its own sources. After a gap in a journal, a parity node reports a time only once all nodes of its site have reconciled a later one.
- **Rejected on paper.** Retaining each handed-off encoding until the owner's copy is covered would make the journal durable, but costs space on every handoff, and waits for dead nodes.
- **Cost.** After a start or a new epoch, the reported lag needs up to three intervals to fall, in place of one. Stripes are written as early as before. A node that cannot finish its own update then also holds up the others' lags.
- **Tests.** `restarted_parity_node_does_not_report_a_handed_off_content_without_a_stripe_as_covered`, and every random seed, whose check has lost that exception.
