"""Shows that the checkers can fail: plants each bug in a copy of the tree and simulates it.

It also reverts the fixes that have a regression test, and shows that the test then fails.

Usage: python3 crates/simulation/plant_bugs.py [BUG]...
"""

import collections
import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
COPY = ROOT / "target" / "planted"
SEED_COUNT = 200

# The file under `crates`, the old text and the new text.
Edit = tuple[str, str, str]

VOTE_ON_OWN_LOSS: list[Edit] = [
    (
        "cluster/src/consensus/rule.rs",
        "sites.retain(|site| proposal",
        "sites.retain(|site| voter_count != 2 || proposal",
    )
]
FORGET_EPOCH: list[Edit] = [
    ("cluster/src/consensus/layout_file.rs", "(file.write_layout)(&layout)", "Ok::<_, String>(())")
]

# Random seeds alone must find each of these, within the given number of seeds.
RARE_BUGS: dict[str, tuple[int, list[Edit]]] = {
    "seeds-vote-on-own-loss": (5000, VOTE_ON_OWN_LOSS),
    "seeds-forget-epoch": (20_000, FORGET_EPOCH),
}

# With each of these fixes reverted, one of the given random seeds must fail to converge.
BACKLOG_SEEDS = range(2_000_000_000_000, 2_000_000_000_016)
STALLS: dict[str, tuple[range, list[Edit]]] = {
    "seeds-unbounded-round": (
        BACKLOG_SEEDS,
        [("cluster/src/depot_log/leader.rs", "count >= ROUND_BYTES_MAX", "count == usize::MAX")],
    ),
    "seeds-unbounded-roots": (
        BACKLOG_SEEDS,
        [
            ("cluster/src/replication/log_votes.rs", f"usize = {limit};", "usize = 1 << 40;")
            for limit in ("256 << 10", "4 << 10")
        ],
    ),
    "seeds-fixed-timeouts": (
        range(1_000_000_000_000, 1_000_000_000_024),
        [("runtime/src/progress.rs", "REPORT_COUNT.get() + 1", "0")],
    ),
    "seeds-no-disk-reserve": (
        range(300),
        [
            ("store/src/content/types.rs", "self.reserved_free_bytes / 2", "0"),
            ("cluster/src/node/components.rs", "settings.get_reserved_free_bytes() / 4", "0"),
            ("store/src/content/compaction.rs", "(!fits || is_nearly_full) &&", "false &&"),
            ("store/src/content/compaction/holes.rs", "/ DISCARD_DIVISOR", "* 0"),
        ],
    ),
}

# Each bug has the checker that must catch it, and its edits.
BUGS: dict[str, tuple[str, list[Edit]]] = {
    "check-locks-at-the-shortest-log": (
        "Locks",
        [("cluster/src/depot_log/save_check.rs", ".max_by_key(", ".min_by_key(")],
    ),
    "ignore-a-newer-grant": (
        "Locks",
        [
            (
                "store/src/catalog/locks.rs",
                "Ok((locks, has_unknown_grant))",
                "Ok((locks, has_unknown_grant && false))",
            )
        ],
    ),
    "purge-without-rebasing": (
        "Convergence",
        [("store/src/content/purge.rs", "if dependants.is_empty() {", "if !ids.is_empty() {")],
    ),
    "erase-only-the-data-directory": (
        "Purges",
        [
            (
                "cluster/src/purge/erasure.rs",
                "for disk in &set.disks {",
                "for disk in &set.disks[..1] {",
            )
        ],
    ),
    "acknowledge-content-before-sync": (
        "Durability",
        [("cluster/src/content/holder.rs", "self.store.get_set().sync_keys(&keys).await?;", "")],
    ),
    "keep-receipts-of-a-failed-disk": (
        "Durability",
        [
            (
                "cluster/src/disks/registry.rs",
                "if !disks.iter()",
                "if disks.len() > state.set.disks.len() && !disks.iter()",
            )
        ],
    ),
    "sync-only-the-data-directory": (
        "Durability",
        [
            (
                "cluster/src/disks/set.rs",
                "self.disks.iter().filter(is_affected)",
                "self.disks.iter().take(1).filter(is_affected)",
            )
        ],
    ),
    "acknowledge-record-before-sync": (
        "Durability",
        [("cluster/src/replication/commit.rs", "replicator.catalog.sync_store().await?;", "")],
    ),
    "acknowledge-with-one-site": (
        "TwoSites",
        [
            (
                "cluster/src/save/rounds.rs",
                "self.deliver_to_first_site(delivery).await?",
                "self.deliver_to_first_site(delivery).await.unwrap_or_default()",
            )
        ],
    ),
    "skip-catch-up": (
        "OwnSaves",
        [
            (
                "cluster/src/replication/catch_up.rs",
                "let mut blocked_on = BTreeSet::new();",
                (
                    "self.replica.mark_ready(view, start_id, &partitions)?;"
                    "let mut blocked_on = BTreeSet::new();"
                ),
            )
        ],
    ),
    "accept-delta-without-base": (
        "Durability",
        [
            (
                "cluster/src/content/fetch.rs",
                "if let Some(transfer) = transfer.filter(has_base) {",
                (
                    "if transfer.as_ref().is_some_and(|transfer| !has_base(transfer)) {return Ok(());}"
                    "if let Some(transfer) = transfer.filter(has_base) {"
                ),
            ),
            ("cluster/src/content/holder.rs", "holder.has_content(id)", "true"),
        ],
    ),
    "depth-17": (
        "Depth",
        [
            ("model/src/limits.rs", "CHAIN_DEPTH_MAX: u8 = 16", "CHAIN_DEPTH_MAX: u8 = 17"),
        ],
    ),
    "drop-a-head": (
        "OwnSaves",
        [
            (
                "cluster/src/catalog/heads.rs",
                "Ok(Heads { ids, versions, position })",
                "Ok(Heads { ids, versions: versions.into_iter().take(2).collect(), position })",
            )
        ],
    ),
    "ignore-generations": (
        "OwnSaves",
        [
            (
                "cluster/src/replication/commit.rs",
                "expected_generation == Some(vote.generation)",
                "true",
            )
        ],
    ),
    "refuse-after-commit": (
        "Refusal",
        [("cluster/src/save/delivery.rs", "self.0.load(Ordering::SeqCst) > 0", "false")],
    ),
    "not-found-from-one-site": (
        "FalseError",
        [
            (
                "cluster/src/catalog/lookup.rs",
                "let required_sites = list_required_sites(view);",
                "let required_sites = vec![view.get_site()];",
            )
        ],
    ),
    "list-without-snapshot": (
        "Atomicity",
        [
            (
                "cluster/src/catalog/listing.rs",
                "|position| position.sequence",
                "|_| catalog.get_position().sequence",
            )
        ],
    ),
    "skip-anti-entropy": (
        "Convergence",
        [
            (
                "cluster/src/node/startup.rs",
                "workers.start_worker(AntiEntropyWorker::new(replicator.clone()));",
                "",
            )
        ],
    ),
    "leader-ignores-accepted-entries": (
        "Numbers",
        [
            (
                "cluster/src/depot_log/leader.rs",
                "Ok(replicator.get_log_state(self.partition)?.into_suffix())",
                "Ok(LogSuffix { base: replicator.get_log_head(self.partition)?, entries: vec![] })",
            )
        ],
    ),
    "ignore-predecessors": (
        "Order",
        [
            (
                "store/src/catalog/numbering_order.rs",
                "record.change.get_directives().predecessors.iter()",
                "record.change.get_directives().predecessors.iter().take(0)",
            )
        ],
    ),
    "tree-ends-at-its-last-change": (
        "Trees",
        [
            (
                "store/src/catalog/numbers.rs",
                "last.as_of.max(version_end)",
                "version_end",
            )
        ],
    ),
    "trust-own-clock": (
        "Times",
        [
            (
                "cluster/src/consensus/clock.rs",
                "if (earliest_us..=latest_us).contains(&own_time_us) {",
                "if latest_us > 0 {",
            )
        ],
    ),
    "number-before-closed-time": (
        "Times",
        [
            (
                "store/src/catalog/numbers.rs",
                "time_us.max(open_time_us.unwrap_or(i64::MIN))",
                "time_us.max(last.time_us)",
            )
        ],
    ),
    "latest-tag-owns-the-name": (
        "TagNames",
        [
            (
                "store/src/catalog/trees/reader.rs",
                "|loaded| loaded.change.number);",
                "|loaded| std::cmp::Reverse(loaded.change.number));",
            )
        ],
    ),
    "grant-a-held-lock": (
        "Locks",
        [
            (
                "store/src/catalog/locks.rs",
                "lock.owner != request.owner",
                "lock.owner.user != request.owner.user",
            )
        ],
    ),
    "release-before-numbering": (
        "Locks",
        [
            (
                "cluster/src/depot_log/commands.rs",
                "Ok(vec![*id])",
                "Ok(vec![*id; usize::from(!matches!(self.command, Command::Lock(_)))])",
            )
        ],
    ),
    "catch-up-skips-log-votes": (
        "Locks",
        [
            (
                "cluster/src/replication/catch_up.rs",
                "self.merge_log_states(view, &replies, &sources).await?;",
                "",
            )
        ],
    ),
}

TERM = "cluster/src/terms.rs"
ANNOUNCE_ONCE = (
    TERM,
    "self.rpc.call_until_answered(&view, peer, AnnounceTerm(self.rpc.name.clone()))",
    (
        "futures::FutureExt::map("
        "self.rpc.call_peer(&view, peer, AnnounceTerm(self.rpc.name.clone())),"
        "|_| Outcome::Ok(()))"
    ),
)
CONFIRMATION = "store/src/content/confirmation.rs"
SKIP_INVENTORY = ("cluster/src/repair/inventory.rs", "in [false, true] {", "in [false; 0] {")

SPARES = "cluster/src/disks/spares.rs"
COUNT_SPARES = (
    "cluster/src/content/holder.rs",
    "self.store.access_content((key, hash), |store| store.get_info(key, hash))",
    "self.store.access_readable((key, hash), |store| store.get_info(key, hash))",
)

# Each reverted fix has the scenarios that must fail, and its edits.
REVERTED_FIXES: dict[str, tuple[list[str], list[Edit]]] = {
    "branch-at-one-site": (
        ["an_acknowledged_branch_survives_a_crash_of_all_nodes_and_the_erasure_of_its_site"],
        [
            (
                "cluster/src/depot_log/branches.rs",
                "self.confirm_at_other_site(view, partition, site).await?",
                "self.replicator.get_log_head(partition)?",
            )
        ],
    ),
    "snapshot-without-branches": (
        ["a_listing_repairs_a_replica_that_lacks_a_branch"],
        [
            (
                "cluster/src/catalog/snapshot.rs",
                "(summary, head.length)",
                "(summary, 0 * head.length)",
            )
        ],
    ),
    "confirmation-without-digest": (
        ["delta_that_changes_in_transit_is_not_stored"],
        [(CONFIRMATION, "compute_hash(blob)?.into()", "ContentHash::default()")],
    ),
    "confirmation-without-base": (
        ["delta_is_not_stored_on_another_base_than_the_confirmed_one"],
        [(CONFIRMATION, "Self { delta, base, content }", "Self { delta, base: None, content }")],
    ),
    "confirmation-without-target": (
        ["delta_is_not_stored_under_another_hash_than_the_confirmed_one"],
        [
            (CONFIRMATION, "{ hash, size: staged", "{ hash: Default::default(), size: staged"),
            (
                CONFIRMATION,
                "confirmation.subject.content,",
                "Content { hash, ..confirmation.subject.content },",
            ),
        ],
    ),
    "confirmation-before-the-rebuild": (
        ["delta_that_the_first_holder_cannot_rebuild_is_stored_at_no_site"],
        [
            (
                "store/src/content/insert.rs",
                "target.content.hash)?);",
                "target.content.hash)?); announce(Announcement::Result(&inserted));",
            ),
            (
                "cluster/src/save/participant.rs",
                "offered.finish(None)",
                "offered.finish(inserted.confirmation)",
            ),
        ],
    ),
    "confirmed-delta-unchecked": (
        ["delta_that_changes_in_memory_after_its_rebuild_is_not_stored"],
        [(CONFIRMATION, "staged.encoding.verify_checksums()?;", "")],
    ),
    "confirmed-base-unchecked": (
        ["delta_is_not_stored_on_a_base_with_unnoticed_damage"],
        [(CONFIRMATION, "self.check_links(&chain)?;", "")] * 2,
    ),
    "confirmed-depth-unchecked": (
        ["delta_does_not_deepen_a_chain_that_is_full_only_at_its_receiver"],
        [(CONFIRMATION, "!staged.fits_on_base() ||", "")],
    ),
    "audits-count-spares": (
        ["new_owner_stores_the_contents_of_which_it_has_spare_copies"],
        [COUNT_SPARES],
    ),
    "receipt-for-a-spare": (
        ["save_on_a_spare_copy_survives_a_power_loss_and_a_cut"],
        [
            COUNT_SPARES,
            (
                "cluster/src/content/holder.rs",
                "self.store.access_content((key, hash), |store| store.verify(key, hash))",
                "self.store.access_readable((key, hash), |store| store.verify(key, hash))",
            ),
            ("cluster/src/content/fetch.rs", "self.holder.run_promotion(name).await", "()"),
        ],
    ),
    "promotion-without-sync": (
        ["save_on_a_spare_copy_survives_a_power_loss_and_a_cut"],
        [
            (
                "cluster/src/content/holder.rs",
                "self.store.get_set().sync_keys(&keys).await?",
                (
                    "if keys.iter().all(|&key| self.store.spares.find_key(key).is_none()) "
                    "{ self.store.get_set().sync_keys(&keys).await? }"
                ),
            )
        ],
    ),
    "spare-promoted-unchecked": (
        ["damaged_spare_copy_is_never_served_or_promoted_and_is_made_again"],
        [
            (
                "store/src/content/link_copy.rs",
                "self.check_encoding(&entries[0], false)",
                "self.storage.open_body(&entries[0])",
            ),
            (CONFIRMATION, "staged.encoding.verify_checksums()?", "()"),
            ("store/src/content/staging.rs", "copy.encoding.verify_checksums()?", "()"),
        ],
    ),
    "spare-without-digest": (
        ["link_that_changes_in_transit_is_not_stored"],
        [(CONFIRMATION, "compute_hash(blob)?.into()", "ContentHash::default()")],
    ),
    "spares-keep-their-space": (
        ["save_takes_the_space_of_spare_copies"],
        [(SPARES, "volume.register_derived(Arc::downgrade(&files) as _)", "()")],
    ),
    "spares-leave-no-margin": (
        ["spare_copies_go_when_another_program_fills_the_volume"],
        [(SPARES, "self.data_disk.volume.read_headroom().unwrap_or(i64::MIN)", "i64::MAX")],
    ),
    "spares-exceed-their-budget": (
        ["budget_keeps_the_most_recently_used_chains"],
        [(SPARES, "contents.get_content_bytes() > budget", "false")],
    ),
    "release-superseded-encodings-at-once": (
        [
            "recompressed_members_outlast_a_crash_of_their_nodes",
            "handed_off_members_outlast_minutes_and_a_crash",
        ],
        [("cluster/src/settings.rs", "retains_superseded: true", "retains_superseded: false")],
    ),
    "write-error-is-damage": (
        ["io_error_during_the_purge_of_a_base_keeps_its_dependant"],
        [
            ("store/src/content/chain.rs", "if is_loaded && link", "if false && is_loaded && link"),
            (
                "store/src/content/purge.rs",
                "Ok(_) | Err(StoreError::NotFound) => {}",
                "Ok(_) | Err(StoreError::NotFound) => _ = damaged_hashes.insert(hash),",
            ),
        ],
    ),
    "count-emptied-replicas": (
        [
            "emptied_and_lagging_replica_do_not_hide_a_save",
            "emptied_and_lagging_replica_do_not_choose_an_epoch_again",
        ],
        [("cluster/src/recovery_stage.rs", "2 * lost_count >= count", "lost_count <= count")],
    ),
    "drain-without-a-failed-disk": (
        ["draining_node_stays_until_its_failed_disk_has_returned_or_is_repaired"],
        [("cluster/src/membership/driver.rs", "if !has_absent_disk {", "if true {")],
    ),
    "join-without-records": (
        ["small_site_serves_saves_while_a_new_node_copies_the_catalog"],
        [("cluster/src/membership/driver.rs", "site.next_replicas.is_some()).map", "false).map")],
    ),
    "purge-skips-spares": (
        ["purge_erases_spare_copies_also_those_of_an_earlier_start"],
        [("cluster/src/purge/erasure.rs", "self.erase_spares(&contents).await", "()")],
    ),
    "start-keeps-spare-files": (
        ["purge_erases_spare_copies_also_those_of_an_earlier_start"],
        [("cluster/src/disks/spare_files.rs", "name.starts_with(FILE_PREFIX)", "false")],
    ),
    "purged-link-becomes-a-spare": (
        ["link_that_arrives_after_its_purge_is_not_stored"],
        [
            (
                "cluster/src/content/spare_receiver.rs",
                "self.purged.contains((link.key, link.confirmation.get_content().hash))",
                "false",
            )
        ],
    ),
    "no-deferred-rebuild": (
        [
            "one_other_site_rebuilds_the_content_after_a_restart",
            "deferred_rebuild_repairs_a_falsely_confirmed_delta",
        ],
        [("cluster/src/repair/deferred.rs", "vec![Action::Rebuild;", "vec![Action::Cancel;")],
    ),
    "erase-before-the-purge-has-a-number": (
        ["purge_that_only_one_site_has_recorded_erases_nothing_and_may_vanish"],
        [("cluster/src/purge/records.rs", ".await?.is_some() {", ".await.is_ok() {")],
    ),
    "keep-failing-fetches": (
        [
            "queued_content_of_a_failed_save_does_not_stay_pending",
            "damaged_content_of_another_site_does_not_stay_pending",
        ],
        [
            (
                "cluster/src/node/startup.rs",
                "workers.start_worker(FetchReviewWorker::new(damage.clone()));",
                "",
            )
        ],
    ),
    "trust-unknown-terms": (
        ["delayed_commit_is_refused_by_replicas_that_have_restarted"],
        [
            (
                TERM,
                "if self.known_terms.get_entry(&peer).lock().id != Some(receipt.term) {",
                (
                    "if {let entry = self.known_terms.get_entry(&peer);"
                    "let known = entry.lock(); known.id != Some(receipt.term)"
                    "&& (known.id.is_some() || known.announcement_count > 0)} {"
                ),
            )
        ],
    ),
    "audit-only-a-quorum": (
        ["repaired_site_has_the_record_of_a_minority"],
        [
            (
                "cluster/src/replication/catch_up.rs",
                "self.pull_from_reachable_replicas(view, partitions).await;",
                "",
            )
        ],
    ),
    "check-receipts-before-parents": (
        ["commit_that_waited_for_its_parent_is_refused"],
        [
            (
                "cluster/src/replication/ancestry.rs",
                "remote_receipts: &[Receipt],",
                "mut remote_receipts: &[Receipt],",
            ),
            (
                "cluster/src/replication/ancestry.rs",
                "(view, remote_receipts)",
                "(view, std::mem::take(&mut remote_receipts))",
            ),
        ],
    ),
    "announce-to-reachable-nodes": (
        ["delayed_commit_is_refused_by_a_replica_that_was_cut_off"],
        [ANNOUNCE_ONCE],
    ),
    "keep-term-after-handoff": (
        ["delayed_commit_is_refused_after_a_handoff_to_an_erased_owner"],
        [("cluster/src/repair/handoff.rs", "self.terms.record_possible_loss();", "")],
    ),
    "keep-term-after-damage": (
        ["delayed_commit_is_refused_after_damage_to_its_content"],
        [("cluster/src/repair/damage.rs", "self.terms.record_possible_loss();", "")],
    ),
    "skip-inventory": (
        [
            "record_in_a_backup_keeps_its_content",
            "record_at_a_lost_site_keeps_its_content",
        ],
        [SKIP_INVENTORY],
    ),
    "audit-without-stopped-nodes": (
        ["record_on_a_stopped_replica_keeps_its_content"],
        [ANNOUNCE_ONCE, SKIP_INVENTORY],
    ),
    "no-audit-after-a-lost-site": (
        ["record_at_a_lost_site_keeps_its_content"],
        [("cluster/src/audit.rs", "summarize(previous) != summarize(next)", "false")],
    ),
    "unbounded-prefetch": (
        ["save_whose_steps_stall_in_turn_fails_in_time"],
        [
            (
                "cluster/src/save/rounds.rs",
                "tokio::time::timeout(PREFETCH_TIMEOUT, prefetch)",
                "prefetch",
            )
        ],
    ),
    "restart-the-timeout-for-a-lock-check": (
        [
            "lock_check_that_stalls_after_a_slow_lookup_fails_in_time",
            "lock_check_that_stalls_after_a_slow_upload_fails_in_time",
        ],
        [
            (
                "cluster/src/depot_log/save_check.rs",
                "retry_until(deadline,",
                "retry_until(deadline.max(Instant::now() + crate::rpc::REQUEST_TIMEOUT),",
            )
        ],
    ),
    "count-an-upload-twice": (
        ["stalled_upload_with_a_large_body_or_parent_fails_in_time"],
        [("cluster/src/save/prepare.rs", "size.max(blob.get_length())", "2 * size")],
    ),
    "unbounded-feed-page": (
        ["feed_request_whose_steps_stall_in_turn_fails_in_time"],
        [
            (
                "cluster/src/catalog/feed.rs",
                "timeout_at(deadline,",
                "timeout_at(deadline + REQUEST_TIMEOUT,",
            )
        ],
    ),
    "announce-the-term-id": (
        ["delayed_commit_is_refused_after_a_late_announcement"],
        [
            (TERM, "struct AnnounceTerm(Name);", "struct AnnounceTerm(Name, u64);"),
            (
                TERM,
                "AnnounceTerm(self.rpc.name.clone())",
                "AnnounceTerm(self.rpc.name.clone(), self.get_id())",
            ),
            (TERM, "KnownTerm { id: None,", "KnownTerm { id: Some(self.1),"),
            (TERM, "drop(asker.learn_term(&view, &peer).await)", "drop((asker, view, peer))"),
        ],
    ),
    "trust-late-terms": (
        ["delayed_commit_is_refused_after_a_late_reply_with_the_old_term"],
        [(TERM, "known.announcement_count == announcement_count", "true")],
    ),
    "trust-receipts-of-dead-nodes": (
        ["commit_with_the_receipt_of_a_dead_node_is_refused"],
        [
            (
                TERM,
                "let peer = view.get_peer(entry",
                "if entry.is_none() {continue} let peer = view.get_peer(entry",
            )
        ],
    ),
    "no-audit-after-a-dead-node": (
        ["record_in_a_backup_keeps_its_content_after_its_holder_is_removed_as_dead"],
        [
            (
                "cluster/src/audit.rs",
                "view.compute_placement_digest(), view.get_site_peers(site).len()",
                "0",
            )
        ],
    ),
    "fail-on-unreadable-sectors": (
        ["unreadable_sector_is_repaired_like_a_flipped_byte"],
        [("store/src/error.rs", "error.raw_os_error() == Some(deltastore_runtime::EIO)", "false")],
    ),
    "vote-on-own-loss": (["erased_site_does_not_vote_on_its_own_loss"], VOTE_ON_OWN_LOSS),
    "forget-epoch": (["erased_site_forms_no_cluster_with_a_lost_site"], FORGET_EPOCH),
    "catch-up-from-both-sets": (
        ["joining_replica_becomes_ready_after_a_site_and_a_local_node_fail"],
        [
            (
                "cluster/src/replication/catch_up.rs",
                "site.next_replicas = None;",
                "site.nodes.reserve(0);",
            )
        ],
    ),
    "compare-no-log-prefix": (
        ["site_that_rejoins_with_a_diverged_log_answers_nothing_and_hands_over_its_versions"],
        [("cluster/src/replication/log_transfer.rs", "if prefix == head {", "if true {")],
    ),
    "deny-without-joining-sites": (
        ["site_that_missed_the_end_of_a_join_denies_no_acknowledged_version"],
        [
            (
                "cluster/src/catalog/lookup.rs",
                "get_active_sites().count() > 1",
                "get_active_sites().count() > 0",
            )
        ],
    ),
    "rejoin-without-an-epoch": (
        ["rejoin_cancels_an_unconfirmed_mark_lost"],
        [
            (
                "cluster/src/membership/plan.rs",
                "return Ok(Some(finish_epoch(layout, next)));",
                "return Ok(None);",
            )
        ],
    ),
    "pin-no-other-site": (
        ["three_full_replicas_that_each_lack_a_change_block_no_read"],
        [("cluster/src/catalog/snapshot.rs", "other.name != site.name", "other.name.is_empty()")],
    ),
    "poll-the-highest-number": (
        ["site_whose_disks_fill_in_turn_still_serves_reads"],
        [
            (
                "cluster/src/depot_log/numbers.rs",
                "changes().min_by_key(|change| change.number)",
                "Some(highest)",
            )
        ],
    ),
    "export-votes-with-entries": (
        ["log_is_exported_while_a_page_and_the_undecided_entries_together_exceed_a_message"],
        [
            (
                "cluster/src/catalog/log_export.rs",
                "Ok((export, None))",
                "Ok((export, Some(reader.replicator.get_log_state(partition)?)))",
            )
        ],
    ),
    "repeat-chunks-in-each-epoch": (
        ["new_epochs_do_not_repeat_the_chunks_of_a_push_over_a_slow_link"],
        [("cluster/src/content/receiver.rs", "NEUTRAL: bool = true", "NEUTRAL: bool = false")],
    ),
    "keep-blocked-on": (
        ["blocked_on_is_empty_during_the_transfer"],
        [
            (
                "cluster/src/replication/catch_up.rs",
                "if sources.len() == partitions.len() {",
                "if false {",
            )
        ],
    ),
}


def copy_sources(edits: list[Edit]) -> None:
    """Writes only the files that differ, so that Cargo rebuilds little."""
    listing = ["git", "ls-files", "Cargo.*", "crates"]
    for name in subprocess.check_output(listing, cwd=ROOT, text=True).splitlines():
        content = (ROOT / name).read_bytes()
        for path, old, new in edits:
            if name == f"crates/{path}":
                if old.encode() not in content:
                    sys.exit(f"{name} no longer contains {old!r}; update this bug")
                content = content.replace(old.encode(), new.encode(), 1)
        target = COPY / name
        if not target.exists() or target.read_bytes() != content:
            target.parent.mkdir(parents=True, exist_ok=True)
            target.write_bytes(content)


def count_matches(action: str, arguments: list[str], pattern: str) -> collections.Counter[str]:
    """Runs `cargo ACTION` and counts the names that `pattern` finds in its output."""
    command = ["cargo", action, "--package", "deltastore-simulation", *arguments]
    result = subprocess.run(command, cwd=COPY, check=False, capture_output=True, text=True)
    names = collections.Counter(re.findall(pattern, result.stdout, re.MULTILINE))
    if result.returncode != 0 and not names:
        sys.exit(f"cargo {action} failed:\n{result.stderr}")
    return names


def check_bug(name: str) -> bool:
    """Returns whether the expected checker reports the bug."""
    checker, edits = BUGS[name]
    copy_sources(edits)
    seed_arguments = ["--", "run", "--seed-count", str(SEED_COUNT)]
    seeds = count_matches("run", seed_arguments, r"^seed \d+: (\w+)")
    scenarios = count_matches("test", ["--test", "scenarios"], r"checker: (\w+)")
    is_caught = checker in seeds + scenarios
    print(f"{name}: {'caught' if is_caught else 'MISSED'} by {checker}")
    print(f"  seeds of {SEED_COUNT}: {dict(seeds)}; scenarios: {dict(scenarios)}", flush=True)
    return is_caught


def check_rare_bug(name: str) -> bool:
    """Returns whether a random seed shows the bug as a wrong answer or a split cluster."""
    seed_count, edits = RARE_BUGS[name]
    copy_sources(edits)
    arguments = ["--", "run", "--seed-count", str(seed_count)]
    pattern = r"^seed \d+: (Agreement|Durability|OwnSaves|Numbers|Locks)"
    seeds = count_matches("run", arguments, pattern)
    print(
        f"{name}: {'caught' if seeds else 'MISSED'} in {seed_count} seeds: {dict(seeds)}",
        flush=True,
    )
    return bool(seeds)


def check_stall(name: str) -> bool:
    """Returns whether a random seed fails to converge without the fix."""
    seeds, edits = STALLS[name]
    copy_sources(edits)
    arguments = ["--", "run", "--first-seed", str(seeds.start), "--seed-count", str(len(seeds))]
    command = ["cargo", "run", "--package", "deltastore-simulation", *arguments]
    # A stuck cluster can be very slow to simulate, so the first such seed ends the run.
    with subprocess.Popen(command, cwd=COPY, stdout=subprocess.PIPE, text=True) as process:
        failure = next((line for line in process.stdout or () if ": Convergence" in line), "")
        process.kill()
    print(f"{name}: caught by {failure.strip()}" if failure else f"{name}: MISSED", flush=True)
    return bool(failure)


def check_reverted_fix(name: str) -> bool:
    """Returns whether every regression test of the fix fails without it."""
    test_names, edits = REVERTED_FIXES[name]
    copy_sources(edits)
    arguments = ["--test", "scenarios", "--", *test_names]
    failures = count_matches("test", arguments, r"^test (?:\w+::)*(\w+) \.\.\. FAILED")
    for test_name in test_names:
        verdict = "caught" if test_name in failures else "MISSED"
        print(f"{name}: {verdict} by {test_name}", flush=True)
    return all(test_name in failures for test_name in test_names)


def main() -> int:
    checks = dict.fromkeys(BUGS, check_bug) | dict.fromkeys(REVERTED_FIXES, check_reverted_fix)
    checks |= dict.fromkeys(RARE_BUGS, check_rare_bug) | dict.fromkeys(STALLS, check_stall)
    names = sys.argv[1:] or list(checks)
    for name in names:
        if name not in checks:
            sys.exit(f"unknown bug {name!r}; choose from {', '.join(checks)}")
    results = [checks[name](name) for name in names]
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
