# Three kinds of lost contents were not reported

Model testers found all three, by reading the code and then removing files at every site.

- **A delta on a lost base** got 503 forever, and after the purge of that base `rm` deleted its last copy. A node claimed that it may have any content with a damaged base, since the repair of that base could repair it.
  It now stops claiming that once a link of the chain is purged, or is among the losses that its own check has decided. That needs no new request between nodes.
  Test: `delta_on_a_lost_base_is_lost_before_and_after_the_purge_of_that_base`.
- **A shelved content** was named by its reserved path, which `purge` refuses. The status, `backup create`, `backup verify` and `backup restore` now name the target path. `verify` still skips deleted shelves.
  Test: `test_lost_content_of_a_deleted_shelf_is_named_by_its_target_path`.
- **A loss just after a restart** protected no working file, because a decision takes several failed fetches. A node that starts with a catalog but without the cursors of its content store now reports a possible loss in its polls,
  until its first successful fetch or a complete scan without a missing content. Meanwhile its clients send one request for each file that they replace.
  Test: `node_with_an_emptied_content_store_reports_a_possible_loss_until_its_first_fetch`.

The last fix is partial. Other nodes learn nothing before the decision, and nobody knows of damage that no read or scrub has met. Reporting a possible loss during a whole rebuild was rejected: it would slow syncs for hours after an ordinary disk fault.
