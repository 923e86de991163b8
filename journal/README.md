# Journal

`decisions/` has one entry for each design decision: the problem, the options with their numbers, and the wrong guesses.
`measurements/` has runs and reviews. `bugs/AREA/` has one entry for each bug: symptom, cause, fix, cost and test.
An entry describes the code of its time; `docs/` describes the present. `scripts/index-journal` writes this page.

## Decisions

- [Certificates, token records and alerts](decisions/access-and-alerts.md)
- [Groups, access rules and submit policies](decisions/access-rules.md)
- [Throttling repair and handoff](decisions/background-throttle.md)
- [Backup and restore](decisions/backup.md)
- [Base selection and recompression](decisions/base-selection.md)
- [The benchmark and the fault harness](decisions/benchmark-design.md)
- [The Blender add-on](decisions/blender-add-on.md)
- [Merging and switching branches](decisions/branch-merges.md)
- [A branch is one entry of the depot log](decisions/branches.md)
- [A busy depot with a slow replica](decisions/busy-depot.md)
- [Cached heads](decisions/cached-heads.md)
- [The catalog's records and keys](decisions/catalog-layout.md)
- [Converting only the streams that changed](decisions/changed-streams.md)
- [Less work in the check for stale edits](decisions/cheaper-stale-check.md)
- [CI as a graph of jobs](decisions/ci.md)
- [Client failover: probe the node, not the request](decisions/client-failover.md)
- [Slow links, interruptions, proxies and load balancers](decisions/client-networks.md)
- [Large files through the CLI](decisions/client-transfers.md)
- [Closing a time without growing the log](decisions/closed-times.md)
- [Two runtime threads for a workspace command](decisions/command-threads.md)
- [A mount's listings without maps and copies](decisions/compact-listings.md)
- [Unpacking compressed formats before delta encoding](decisions/compressed-formats.md)
- [A compute pool that orders steps by deadline](decisions/compute-pool.md)
- [Finding missing content without comparing content sets](decisions/content-anti-entropy.md)
- [One content cache for each user](decisions/content-cache.md)
- [Several content disks in one node](decisions/content-disks.md)
- [The content store's inserts, reads and fault tests](decisions/content-store.md)
- [Upgrading all nodes together](decisions/coordinated-upgrade.md)
- [A save whose holder is down](decisions/dead-holder-saves.md)
- [Delta matching](decisions/delta-matching.md)
- [Repairing a delta as a delta](decisions/delta-repair.md)
- [The depot log](decisions/depot-log.md)
- [Composing and inverting stored deltas](decisions/derived-deltas.md)
- [When a disk fault has ended](decisions/disk-fault-end.md)
- [A sync connects to its recent owners during its poll](decisions/early-connections.md)
- [Staging an edit during its check](decisions/early-staging.md)
- [When an emptied replica counts](decisions/emptied-replicas.md)
- [Erased sites, forgotten epochs and diverged logs](decisions/erased-sites.md)
- [Failover: wait for a silent node once](decisions/failover.md)
- [Admission: one kind of budget, shared between users](decisions/fair-admission.md)
- [Folded against sequential reads](decisions/folded-reads.md)
- [Clients tell two halves of a cluster apart](decisions/fork-ids.md)
- [Saving every valid file, in bounded memory](decisions/fragmented-deltas.md)
- [Filters for arrays of pixels, samples and vertices](decisions/frame-filters.md)
- [Reads beside full replicas, and files with many heads](decisions/full-replicas.md)
- [One call to each owner for a batch of short files](decisions/gathered-reads.md)
- [Letting git check out what an import saves](decisions/git-import.md)
- [Saves beside a slow node](decisions/hedged-saves.md)
- [The HTTP server](decisions/http-server.md)
- [A content disk that hangs](decisions/hung-disks.md)
- [A save while its holder hangs](decisions/hung-holder.md)
- [Which purges an import obeys](decisions/import-purges.md)
- [Merging imported lines](decisions/imported-merges.md)
- [Marking incomplete changes](decisions/incomplete-changes.md)
- [Transferring a late owner's job](decisions/job-transfer.md)
- [Staging large changes](decisions/large-changes.md)
- [Branches that are older than a branch inside their source](decisions/later-branches.md)
- [Leaks that no change can close](decisions/leaks-without-a-fix.md)
- [The line diff](decisions/line-diff.md)
- [Refusing a save over a lock](decisions/locked-saves.md)
- [A lost version never succeeds a head that its workspace has not had](decisions/lost-versions-without-clocks.md)
- [What the manual contains](decisions/manual.md)
- [Membership: intermediate epochs instead of a committed epoch](decisions/membership.md)
- [One merge of trees](decisions/merge-trees.md)
- [A farm of mounts that leaves the catalog alone](decisions/mount-farms.md)
- [A read-only mount that the kernel serves by itself](decisions/mount.md)
- [Splitting `Node` into components](decisions/node-components.md)
- [One rebuild before the acknowledgement](decisions/one-rebuild.md)
- [One round for a save, and pushing a delta while it is made](decisions/one-round-saves.md)
- [Large pushes go to one site first](decisions/one-site-first.md)
- [One stream for a save](decisions/one-stream.md)
- [Overload: shed on the backlog, not on the requests in progress](decisions/overload.md)
- [Parity inside a site](decisions/parity.md)
- [Rights as a graph of paths](decisions/path-filters.md)
- [The number that a sync reports](decisions/poll-number.md)
- [Siblings are prefetched only while programs read them](decisions/prefetch-credit.md)
- [A caching proxy that shares what equal rights may read](decisions/proxy.md)
- [What an unattended purge selects](decisions/purge-selection.md)
- [Purge](decisions/purge.md)
- [The round trips of a poll and a sync, and reads beside a slow node](decisions/read-round-trips.md)
- [Read routes: serving popular files from other nodes' caches](decisions/read-routes.md)
- [Rebalancing: measured overrides on top of hashing](decisions/rebalancing.md)
- [Recompression beside saves](decisions/recompression.md)
- [One revision of the record format](decisions/record-format-3.md)
- [A long push reaches the third site through the second](decisions/relayed-pushes.md)
- [The order of repair, and lost contents](decisions/repair-order-and-loss.md)
- [Retaining superseded encodings](decisions/retained-encodings.md)
- [A returning node](decisions/returning-node.md)
- [Save As, copies and moves](decisions/save-as.md)
- [The save path: who coordinates, and what a round trip buys](decisions/save-protocol.md)
- [The stages of a whole save](decisions/save-stages.md)
- [One scheduler: contexts and deadlines](decisions/scheduler.md)
- [A second local copy of recent content](decisions/second-local-copy.md)
- [Shelves](decisions/shelves.md)
- [Deterministic simulation](decisions/simulation.md)
- [Rebuilding an erased site](decisions/site-rebuild.md)
- [A slow node's share moves for a while](decisions/slow-node-share.md)
- [A busy depot beside a slow replica](decisions/slow-replicas.md)
- [The fixed cost of a small save and sync](decisions/small-commands.md)
- [Batches of small files](decisions/small-file-batches.md)
- [Rebuilding small contents](decisions/small-rebuild.md)
- [Spare copies](decisions/spare-copies.md)
- [Edits that an editor wrote from a replaced version](decisions/stale-editor-buffers.md)
- [The on-disk index: sorted runs or redb](decisions/storage-index.md)
- [The log: torn tails, damage and large records](decisions/storage-log.md)
- [Downloads send what is stored](decisions/stored-downloads.md)
- [Streaming a large save](decisions/streaming-saves.md)
- [A sync costs its difference, and a clone streams](decisions/sync-by-difference.md)
- [What a sync may assume](decisions/sync-checks.md)
- [The requests and the waits of one sync](decisions/sync-requests.md)
- [The stages of a sync and of a clone](decisions/sync-stages.md)
- [Starting the systemd unit](decisions/systemd-unit.md)
- [Time slices](decisions/time-slices.md)
- [Starting a chain of token deltas on a raw first version](decisions/token-chains.md)
- [Making token deltas at the client or at the node](decisions/token-clients.md)
- [The token form, its matcher and its speed](decisions/token-form.md)
- [Tokens and rights](decisions/tokens.md)
- [Transport between nodes](decisions/transport.md)
- [Trees as cached pages](decisions/tree-pages.md)
- [Trees by number, small tags and branches](decisions/trees-and-tags.md)
- [Proving the upgrade](decisions/upgrade.md)
- [Restoring deflate streams with vector instructions](decisions/vector-restore.md)
- [The web page: directories and large downloads](decisions/web-page.md)
- [Working files](decisions/working-files.md)
- [Workspaces: one gate for unfinished operations](decisions/workspace-gate.md)
- [Locks in workspaces](decisions/workspace-locks.md)
- [Workspaces: one planner and one executor](decisions/workspace-planner.md)
- [Workspace state and crash safety](decisions/workspace-state.md)

## Measurements

- [The work of requests after a long history](measurements/ageing.md)
- [The baseline](measurements/baseline.md)
- [Seeds and scripts after the fixes of the remaining bugs](measurements/checks-after-the-other-rows.md)
- [Cold reads and saves on a rotating disk](measurements/cold-disks.md)
- [A dead node, with real-size files](measurements/dead-node.md)
- [The first six independent reviews](measurements/earlier-reviews.md)
- [Thirty minutes of faults on separate machines](measurements/fault-run-on-separate-machines.md)
- [Figures of the performance page before 0.4.0](measurements/figures-before-0.4.0.md)
- [Figures of 0.2.0](measurements/figures-of-0.2.0.md)
- [Figures of 0.3.0 beside the release 49ab8a7](measurements/figures-of-0.3.0.md)
- [Figures of commit 748b64b](measurements/figures-of-748b64b.md)
- [Checks and cost of the first fixes after 0.4.0](measurements/first-fixes-after-0.4.0.md)
- [Five million files and fifty branches](measurements/five-million-files.md)
- [The main job on separate machines, after 0.4.0](measurements/full-size-beside-slow-machines.md)
- [The target at full size, for 0.4.0](measurements/full-size-of-0.4.0.md)
- [The independent check of 0.4.0](measurements/independent-check-of-0.4.0.md)
- [Independent check of branches, one rebuild, access rules and mounts](measurements/independent-check-of-branches-and-one-rebuild.md)
- [The second tester's report on format 3, the scheduler and the cache](measurements/independent-check-of-format-3-final.md)
- [The independent check of catalog format 3, the scheduler and the cache](measurements/independent-check-of-format-3.md)
- [Independent check](measurements/independent-check.md)
- [Start-up, index repair and scrubbing at 50 TB](measurements/large-nodes.md)
- [Full-size saves under load](measurements/large-save-load.md)
- [Throughput of large sites, idle nodes and a site's rebuild](measurements/large-sites.md)
- [Twenty million files, and one very long history](measurements/many-files.md)
- [An independent check of merges, shelves, spare copies and parity](measurements/merge-shelves-parity-check.md)
- [One bad node, disk or clock](measurements/one-bad-node.md)
- [0.4.0 beside Lore, git and Git LFS](measurements/peers.md)
- [The promises of 0.4.0 under power loss](measurements/power-loss-check-of-0.4.0.md)
- [Exact deltas, one pass and few seeks on real-size files](measurements/real-size-deltas.md)
- [The waits in a save, a sync and a clone of real-size files](measurements/real-size-transfers.md)
- [Checks of the upgrade to 0.4.0, of earlier bugs and of the installation](measurements/release-checks-of-0.4.0.md)
- [Checks that had been loosened after a failure](measurements/restored-checks.md)
- [A review of tests that were changed or failed at random](measurements/review-of-changed-tests.md)
- [Independent review](measurements/review.md)
- [Server CPU, overload and memory](measurements/server-cpu.md)
- [The standard load: 0.3.1, the bug fixes and the scheduler](measurements/standard-load.md)
- [A studio's day](measurements/studio-day.md)
- [Audit of the changed tests](measurements/test-audit.md)
- [Where the time goes at full size](measurements/where-the-time-goes.md)
- [What the workspace model can see](measurements/workspace-model-mutations.md)
- [Workspace speed](measurements/workspace-speed.md)

## Bugs

### access

- [A content disk that missed a replacement of the keys was refused](bugs/access/absent-disk-after-new-keys.md)
- [Branches inside their source blocked the workspaces of a denied user](bugs/access/branches-inside-their-source-block-workspaces.md)
- [The chain depth confirmed a guess at a hidden content](bugs/access/chain-depth-confirms-hidden-content.md)
- [A restricted user's page of changes searched each branch](bugs/access/changes-search-each-branch.md)
- [Pages disclosed hidden files](bugs/access/cursors-disclose-hidden-files.md)
- [A denial applied to admins](bugs/access/denial-limits-admin.md)
- [Denials were copied into every branch, in one pass and for each token](bugs/access/denials-copied-into-branches.md)
- [A lock on a denied path blocked the release of all others](bugs/access/denied-lock-blocks-releases.md)
- [A branch whose node failed kept its mapping of denials](bugs/access/failed-branch-keeps-mapping.md)
- [A restricted save put a file in place of a denied directory](bugs/access/file-above-denied-path.md)
- [A token that had filled the disks could not be revoked](bugs/access/full-disks-refuse-revocation.md)
- [A later branch into a source denies paths in the source's older branches](bugs/access/later-branch-denies-in-older-branch.md)
- [A lost or rejoined site accepted revoked tokens and served purged content](bugs/access/lost-site-ignores-revocation.md)
- [Many tokens or revocations made `token revoke --user` and `site mark-lost` fail for good](bugs/access/many-records-stop-revocation-and-mark-lost.md)
- [After new keys, a node refused its own data directory](bugs/access/new-keys-refuse-own-directory.md)
- [A path that matches nothing was accepted](bugs/access/path-that-matches-nothing.md)
- [A policy refused a copied branch too late](bugs/access/policy-refuses-copied-branch-late.md)
- [A poll confirmed the id of a hidden change](bugs/access/poll-finds-hidden-change.md)
- [A refused branch kept its mapping of denials](bugs/access/refused-branch-keeps-mapping.md)
- [A revocation did not name a node that was removed while cut off](bugs/access/removed-node-accepts-revoked-token.md)
- [A token for one subdirectory took no lock and had no ignore rules](bugs/access/restricted-token-skips-lock.md)
- [A save that is repeated after a replacement of the keys becomes a second version](bugs/access/retry-after-new-secret.md)
- [A mount with a revoked token served a cached file](bugs/access/revoked-mount-reads-cached-file.md)
- [A revoked token marks a site lost](bugs/access/revoked-token-marks-site-lost.md)
- [Rights changed between two requests, and files stayed absent or old](bugs/access/rights-change-between-requests.md)
- [A shelf passed the rules for paths and sizes](bugs/access/shelf-passes-policies.md)
- [`token list` shows the tokens of a replaced secret as valid](bugs/access/token-list-after-new-secret.md)
- [`token revoke --user` misses a token, or covers a later one](bugs/access/user-revocation-misses-token.md)
- [The revocation of a user was never confirmed](bugs/access/user-revocation-times-out.md)
- [Long wildcards blocked a node](bugs/access/wildcards-block-node.md)

### backup

- [The backup of an abandoned site stopped at the first absent content](bugs/backup/abandoned-backup-stops-at-absent-content.md)
- [Commands took an abandoned site's answers for complete](bugs/backup/abandoned-site-reports-success.md)
- [One flipped bit in the content index made a backup unusable](bugs/backup/backup-content-index.md)
- [A backup that began on a full disk could not be restored](bugs/backup/backup-full-disk-session.md)
- [A damaged `backup.json` passed `verify`](bugs/backup/backup-manifest.md)
- [A backup ignored a site that had just joined](bugs/backup/backup-omits-joining-site.md)
- [A backup directory accepted a cluster of another history](bugs/backup/backup-other-history.md)
- [`backup purge` reported unerased bytes as gone](bugs/backup/backup-pending-erasure.md)
- [`backup purge` left the bytes of a lost record](bugs/backup/backup-purge-misses-lost-record.md)
- [`backup purge` kept the bytes in an older copy of a backup](bugs/backup/backup-purge-older-copy.md)
- [A failed read during `backup purge` removed intact contents](bugs/backup/backup-read-error.md)
- [A new version in a backup shared a damaged content](bugs/backup/backup-reuses-damaged-content.md)
- [A backup lacked closed times and undecided locks](bugs/backup/backup-votes.md)
- [A backup without two sites was reported as complete](bugs/backup/backup-without-two-sites.md)
- [A restore that was continued with `--allow-damage` skipped intact saves](bugs/backup/continued-damaged-restore-skips-saves.md)
- [After a restore, a branch of copies merged from another tree](bugs/backup/copied-branch-names-replaced-tree.md)
- [A scrub forgot damage beyond 100,000 contents](bugs/backup/damage-beyond-limit.md)
- [One damaged record of a backup undid a purge, every later denial, or a tag's ownership](bugs/backup/damaged-record-undoes-purge-or-denial.md)
- [A damaged restore dropped every later branch of the depot, with the saves in it](bugs/backup/damaged-restore-drops-later-branches.md)
- [A damaged restore gave a later branch another tree, in three ways](bugs/backup/damaged-restore-misplaces-later-branches.md)
- [After a damaged restore, a number named another tree](bugs/backup/damaged-restore-shifts-numbers.md)
- [A damaged restore took the versions of an interrupted run, without their contents](bugs/backup/damaged-restore-uses-interrupted-run.md)
- [`changes --follow` skipped the changes after a restore](bugs/backup/follower-skips-changes-after-restore.md)
- [`backup get` could not read a shelved version](bugs/backup/get-of-shelved-version.md)
- [An interrupted restore of a damaged backup denied nobody](bugs/backup/interrupted-restore-omits-denial.md)
- [A failed `backup create` made the restore omit an intact tag](bugs/backup/interrupted-run-drops-tag.md)
- [A restore missed a purge of its machine, or applied one of another cluster](bugs/backup/local-purge-has-wrong-scope.md)
- [One lost content stopped every backup](bugs/backup/lost-content-stops-backup.md)
- [After a damaged restore, `merge` omitted intact changes, and the merge back reverted them](bugs/backup/merge-after-damaged-restore-omits-intact-changes.md)
- [A restore reported success after another had replaced it](bugs/backup/replaced-restore-reports-success.md)
- [`backup restore` failed with "is not in this restore"](bugs/backup/restore-acknowledges-unsynced-mark.md)
- [A restore that continued from another copy left a version without content](bugs/backup/restore-continues-from-other-copy.md)
- [Nodes that the first history id placed in the wrong history](bugs/backup/restore-history-gaps.md)
- [Nothing recorded that a restore began another history](bugs/backup/restore-history.md)
- [A restore omitted contents whose records a backup had lost](bugs/backup/restore-omits-absent-contents.md)
- [A restore returns content that was purged after the backup](bugs/backup/restore-returns-purged-content.md)
- [A restore keeps the token of a fast clock, or revokes its own](bugs/backup/restore-revokes-by-clock.md)
- [A site that missed a restore stopped the restored cluster](bugs/backup/returning-site-stops-restored-cluster.md)
- [With two damaged records, a restore started an intact branch from an older tree](bugs/backup/twice-damaged-restore-gives-branch-older-source.md)
- [`backup verify` ignored `system-records.v1`, and `verify` the contents of deleted shelves](bugs/backup/verify-skips-second-copy-and-deleted-shelves.md)
- [A backup failed on a volume without directory `fsync`](bugs/backup/volume-without-directory-sync.md)

### blender

- [The add-on kept locks, and never updated a scene that is not lockable](bugs/blender/locks-and-updates.md)
- [The add-on discarded or misattributed a recovered scene](bugs/blender/recovered-scene.md)
- [Save Copy turned the add-on's check for other writers off](bugs/blender/save-copy.md)
- [The add-on forgot or kept the wrong version of a scene](bugs/blender/versions-across-files.md)

### branches

- [A lagging site listed an ancestry without its branch](bugs/branches/ancestry-at-lagging-site.md)
- [A file that had left a merged subdirectory gave a false conflict](bugs/branches/move-out-of-merged-subdirectory.md)
- [A merge into the branch of a tag restored a deleted file](bugs/branches/tag-omits-own-deletion.md)
- [A merge into a tag's branch omits a file that was added again](bugs/branches/tag-takes-later-deletion.md)

### clients

- [A build got a wrong tree from a mount](bugs/clients/build-gets-wrong-tree-from-mount.md)
- [The content cache deleted a user's directory, and could be saved](bugs/clients/cache-owns-common-directory-name.md)
- [A command waited forever on one dead connection](bugs/clients/dead-connection.md)
- [A file 350 directories deep crashed the mount](bugs/clients/deep-directory-crashes-mount.md)
- [Clients forced a retry over a lock](bugs/clients/forced-retry.md)
- [`get` failed while its site was receiving the version](bugs/clients/get-behind-slow-transfer.md)
- [`get -o /dev/stdout` replaced a log](bugs/clients/get-to-descriptor.md)
- [Messages of `log`, `diff` and `branch create` misled](bugs/clients/misleading-history-output.md)
- [A mount differed from a clone](bugs/clients/mount-differs-from-clone.md)
- [`NO_PROXY=*.store.test` bypassed nothing](bugs/clients/no-proxy-wildcard.md)
- [Concurrent first reads of large files gave EIO on a slow disk](bugs/clients/parallel-large-reads-give-eio.md)
- [A proxy's page kept the old time of a repeated save](bugs/clients/proxy-page-keeps-old-stamp.md)
- [The command line misread proxy variables](bugs/clients/proxy-variables.md)
- [`put` used idempotency keys wrongly](bugs/clients/put-keys.md)
- [A put repeated after an upgrade made a second head](bugs/clients/put-repeated-after-upgrade.md)
- [`put` sends one request for each other head](bugs/clients/put-requests-each-other-head.md)
- [Python gave empty trees for some prefixes](bugs/clients/python-prefixes.md)
- [Python stored a link as a file, and omitted files](bugs/clients/python-stores-or-returns-wrong-files.md)
- [Python failed saves that progressed](bugs/clients/python-timeouts.md)
- [Small files made no progress on a link that resets](bugs/clients/small-files-on-resetting-link.md)

### depot-log

- [Absent predecessors stalled a depot's position](bugs/depot-log/absent-predecessors.md)
- [`scripts/bisect` skipped complete trees](bugs/depot-log/bisect-skips-complete-trees.md)
- [A change that waits for a predecessor stops its depot's positions](bugs/depot-log/blocked-change-stops-positions.md)
- [A branch from the tag of a subdirectory lacked files](bugs/depot-log/branch-from-subdirectory-tag.md)
- [`branch create` wrote into a used destination](bugs/depot-log/branch-into-used-destination.md)
- [A directory of a finished branch stayed incomplete](bugs/depot-log/branch-subdirectory-stays-incomplete.md)
- [The build loop ended during an outage](bugs/depot-log/build-loop-ends-in-outage.md)
- [A cached tree page kept an outdated time, site or `forced` mark](bugs/depot-log/cached-page-keeps-stamp.md)
- [A list of changes omitted an acknowledged save without saying so](bugs/depot-log/changes-omit-save-between-quorums.md)
- [One cut-off node fails the locks of a healthy site](bugs/depot-log/cut-off-node-fails-locks.md)
- [A slow leader that is cut from its site duels with its successor](bugs/depot-log/cut-off-slow-leader-duels.md)
- [A forced unlock of one's own lock did not wait for its save](bugs/depot-log/forced-unlock-omits-save.md)
- [A grant's number lacked the save that had released the lock](bugs/depot-log/grant-omits-releasing-save.md)
- [Half of a branch counted as complete](bugs/depot-log/incomplete-mark-ends-early.md)
- [An import changed a time that a lagging leader had closed](bugs/depot-log/lagging-leader-closes-wrong-key.md)
- [A large lock request stopped a depot's log on a slow link](bugs/depot-log/large-lock-request.md)
- [A late release hid the releasing save from the next holder](bugs/depot-log/late-release.md)
- [The pages of a listing showed half of a change of top-level files](bugs/depot-log/pages-split-top-level-change.md)
- [A partial tag was taken for the whole tree](bugs/depot-log/partial-tag-as-whole-tree.md)
- [A listing of a past time gained a top-level file](bugs/depot-log/past-listing-gains-top-level-file.md)
- [A listing of all depots at a time needed 512 syncs in series](bugs/depot-log/past-listing-needs-512-syncs.md)
- [A listing at a time omits files, or shows the present](bugs/depot-log/past-listing-skips-the-log.md)
- [Unnumbered releases cause a wrong 423, or break lists of locks](bugs/depot-log/pending-releases-in-replies.md)
- [A feed of a poll never advanced](bugs/depot-log/poll-feed-never-advances.md)
- [The check of predecessors refused a large save with all nodes up](bugs/depot-log/predecessor-check-refuses-large-save.md)
- [Cycles of predecessors stopped a depot's numbering](bugs/depot-log/predecessor-cycle.md)
- [A pull skipped a change whose time a retry lowered](bugs/depot-log/pull-skips-restamped-change.md)
- [A lock request was refused for a lock that a save had released](bugs/depot-log/refusal-names-former-holder.md)
- [A backlog of releases stopped a depot's numbering](bugs/depot-log/release-backlog.md)
- [A released lock counted behind 1,024 unnumbered changes](bugs/depot-log/released-lock-behind-backlog.md)
- [A repeated `branch create` mixed two trees](bugs/depot-log/repeated-branch-mixes-trees.md)
- [A repeated branch skipped a file and stayed incomplete](bugs/depot-log/repeated-branch-skips-file.md)
- [Undecided entries saturated slow links](bugs/depot-log/repeated-log-state.md)
- [A repeated tag request gets 409 after 201](bugs/depot-log/repeated-tag-request-changes-outcome.md)
- [A restarted site needed a majority for a time that it had answered](bugs/depot-log/restart-forgets-answered-time.md)
- [An unforced save passes a lock that its site has granted or listed](bugs/depot-log/save-passes-lock-of-its-site.md)
- [Breaking a shared lock ended an exclusive lock](bugs/depot-log/shared-lock-break-ends-exclusive-lock.md)
- [A save does not release the shared lock of a top-level file](bugs/depot-log/shared-lock-of-top-level-file.md)
- [A tag or branch accepted both `x` and `x/y`](bugs/depot-log/tag-accepts-file-and-directory.md)
- [The list of tags shows a request that gets 409](bugs/depot-log/tag-list-shows-refused-tag.md)
- [A tag of several depots took an unfinished save](bugs/depot-log/tag-of-depots-takes-unfinished-save.md)
- [A repeated tag request was refused at a lagging site](bugs/depot-log/tag-retry-at-lagging-site.md)
- [A tag with many includes broke the list of tags](bugs/depot-log/tag-with-many-includes.md)
- [A workspace forgot unnumbered changes](bugs/depot-log/truncated-unnumbered-changes.md)
- [Undecided lock requests blocked every catch-up](bugs/depot-log/undecided-locks.md)
- [A full or lagging first candidate failed lock requests at every site](bugs/depot-log/unfit-leader.md)
- [A grant that a restore has lost passes every lock](bugs/depot-log/unknown-grant-passes-lock.md)
- [An unready replica answers whether changes have numbers](bugs/depot-log/unready-replica-answers-about-numbers.md)
- [`verify` checked neither tags nor other sites' records](bugs/depot-log/verify-skips-tags-and-records.md)
- [The present omitted a save from a site with a wrong clock](bugs/depot-log/wrong-clock-first-number.md)

### git-import

- [The start of an imported branch exceeded the size of a change](bugs/git-import/branch-point-exceeds-change.md)
- [A merge of imported lines put an edit into a later file at a reused path](bugs/git-import/edit-follows-reused-path.md)
- [A refused import made a side branch the main chain](bugs/git-import/failed-import-alters-main-chain.md)
- [Faults of the first merges of imported lines](bugs/git-import/first-merges-of-imported-lines.md)
- [A commit with a future time gave all later ones the import's time](bugs/git-import/future-commit-replaces-later-times.md)
- [An import after `git pull` dropped files](bugs/git-import/import-after-pull.md)
- [An import mishandled paths that differ only in case](bugs/git-import/import-case-collisions.md)
- [A repeated import forgot an empty branch point](bugs/git-import/import-empty-branch-point.md)
- [An import into a depot without a change alters the tree of an earlier time](bugs/git-import/import-into-empty-depot-alters-time.md)
- [An import accepted a rewritten history](bugs/git-import/import-keeps-rewritten-commit.md)
- [A continued import kept the unconverted files of 0.1.0](bugs/git-import/import-keeps-unconverted-files.md)
- [A `lockable` pattern made whole directories lockable](bugs/git-import/import-lockable-directory.md)
- [An import missed a force push over a commit of 0.3.0](bugs/git-import/import-misses-dropped-commit-of-release.md)
- [An import moved an empty branch point](bugs/git-import/import-moves-empty-branch-point.md)
- [An import of a merged revision overlapped one of the merge](bugs/git-import/import-of-older-revision-overlaps.md)
- [An import reported no conflict of a file with a directory](bugs/git-import/import-omits-directory-conflict.md)
- [An import left out tags without a message](bugs/git-import/import-omits-tag.md)
- [A deleted pattern file stopped the derived one](bugs/git-import/import-own-pattern-file.md)
- [A renamed file got the checkout of its old path](bugs/git-import/import-path-dependent-checkout.md)
- [A repeated import stored commits twice, or confirmed a single copy](bugs/git-import/import-reads-no-single-state.md)
- [A submodule could not be imported to the directory that it replaced](bugs/git-import/import-refuses-former-directory.md)
- [An import stored a content again that was purged in a branch](bugs/git-import/import-restores-content-purged-in-branch.md)
- [One read made an import replace every commit time](bugs/git-import/import-silently-replaces-times.md)
- [`import git --branch` took a tag of the same name](bugs/git-import/import-tag-for-branch.md)
- [One tag name that is not UTF-8 failed a whole import](bugs/git-import/import-tag-name-encoding.md)
- [An import truncated text without a report](bugs/git-import/import-truncates-silently.md)
- [An import accepted a damaged git object](bugs/git-import/import-unverified-object.md)
- [`merge` refused imported branches](bugs/git-import/imported-branch-cannot-be-merged.md)
- [Overlapping imports stored a new branch twice](bugs/git-import/overlapping-imports-duplicate-branch.md)
- [A purge stopped an import for good](bugs/git-import/purge-stops-import.md)
- [A text that quotes an LFS pointer was reported as one](bugs/git-import/quoted-lfs-pointer.md)

### limits

- [Branches of a depot's root took exponential time](bugs/limits/branch-of-depot-root-doubles.md)
- [A deleted directory made `changes` time out](bugs/limits/deleted-directory-slows-changes.md)
- [A proxy's replies had no common memory limit](bugs/limits/proxy-replies-have-no-limit.md)
- [The preview of a purge resolved every branch for every version](bugs/limits/purge-resolves-every-branch.md)
- [A node's rebuild was quadratic in the branches with saves](bugs/limits/rebuild-is-quadratic-in-branches.md)
- [A rebuilt node could not read old trees](bugs/limits/rebuilt-node-walks-later-history.md)
- [Resolved conflicts slowed every branch and tag](bugs/limits/resolved-conflicts-slow-branches.md)
- [A user's revocation during a change of the layout named ready nodes as disconnected](bugs/limits/revocation-during-new-epoch-is-unconfirmed.md)
- [A new tag read all deleted files of its directory](bugs/limits/tag-reads-deleted-files.md)
- [A purge was quadratic in the retained encodings of a file](bugs/limits/tombstone-scans-retained-encodings.md)
- [`verify` rebuilt each inherited content once for every branch](bugs/limits/verify-repeats-inherited-contents.md)

### membership

- [Adding several nodes copied contents over the WAN](bugs/membership/added-nodes-use-wan.md)
- [A reinstalled cluster waited for a site that was marked lost](bugs/membership/directory-records-leaving-site.md)
- [A node with a failed disk counted as drained](bugs/membership/drain-ignores-failed-disk.md)
- [Each new epoch repeated the pushed chunks on a slow link](bugs/membership/epochs-repeat-pushed-chunks.md)
- [A node accepted the data directory of another cluster](bugs/membership/foreign-data-directory.md)
- [A third node stopped a site that had a full node](bugs/membership/full-joiner-stops-site.md)
- [A new node stopped a site of one or two nodes until it had copied the catalog](bugs/membership/joiner-without-records-stopped-site.md)
- [A resumed node marked a rejoined site lost](bugs/membership/late-membership-request.md)
- [A forged token delta held layouts that its job had not reserved](bugs/membership/long-layouts.md)
- [A site became lost while it had the only copy of a version](bugs/membership/mark-lost-after-erasure.md)
- [A reinstalled machine formed a second cluster with a lost site](bugs/membership/old-layout-file.md)
- [A paused node handled no SIGTERM](bugs/membership/paused-node-ignores-sigterm.md)
- [`PENDING` was 0 while a site was joining](bugs/membership/pending-zero-while-joining.md)
- [A reinstalled machine got the settings of its first installation](bugs/membership/refresh-keeps-old-settings.md)
- [A removed machine voted as the new node of its name](bugs/membership/removed-machine-votes.md)
- [A removed node stays healthy](bugs/membership/removed-node-stays-healthy.md)
- [Repeating a finished `node remove` failed](bugs/membership/repeated-node-remove.md)
- [A second cluster took over one that had recovered under 0.3.0](bugs/membership/second-cluster-takes-over-after-upgrade.md)
- [A site with parity had one catalog replica](bugs/membership/site-with-parity-had-one-replica.md)
- [Two `node add` commands during an outage stopped saves](bugs/membership/skipped-epoch.md)
- [Forcing the loss of each other split two sites into two clusters](bugs/membership/split-cluster.md)
- [The status hid a site that could connect to no other](bugs/membership/status-hides-one-way-cut.md)
- [`cluster status --wait` ends although a purge is missing or no site can save](bugs/membership/status-omits-problems.md)
- [`cluster status --wait` did not wait for a starting node](bugs/membership/status-wait-fails-before-listen.md)
- [`cluster upgrade` passed its check, and then stopped every node](bugs/membership/upgrade-check-omits-keys.md)

### purge

- [A cut-off site serves purged content and accepts revoked tokens](bugs/purge/cut-off-site-misses-purge.md)
- [A damaged tombstone stayed only in the index](bugs/purge/damaged-tombstone.md)
- [A delta against a purged version disclosed its bytes](bugs/purge/delta-discloses-purged-base.md)
- [A pending erasure blocked the handoff that would free its space](bugs/purge/erasure-blocks-handoff.md)
- [A temporary file whose removal had failed kept purged bytes](bugs/purge/failed-removal-keeps-part-file.md)
- [A restarted node forgot a purge, served its content, and kept it in parity for good](bugs/purge/forgotten-purge-returns-to-parity.md)
- [An import missed a purge in a main line that 0.3.0 had imported](bugs/purge/import-misses-purge-in-unmarked-line.md)
- [A site confirmed a purge that it had not stored](bugs/purge/overlapping-purge-confirmed.md)
- [A purge by the 0.3.1 client left shelved versions](bugs/purge/previous-client-leaves-shelved-version.md)
- [After a purge, `save` refused equal bytes at a new path](bugs/purge/purge-blocks-next-save.md)
- [Any purge could fail an unrelated large upload](bugs/purge/purge-fails-upload.md)
- [A node kept a purged file that it had published for another node's save](bugs/purge/purge-keeps-relayed-upload.md)
- [A purged content went on to a slower site](bugs/purge/purge-keeps-transfer.md)
- [A purge left the upload of a save that got 504](bugs/purge/purge-keeps-upload-of-unknown-outcome.md)
- [A purge at a lagging site left acknowledged versions](bugs/purge/purge-misses-versions-of-other-sites.md)
- [A removed node kept contents that no later purge erased](bugs/purge/removed-node-keeps-contents.md)
- [Repeating a purge erased the versions that were saved since](bugs/purge/repeated-purge-erases-later-versions.md)
- [Repeating a purge erased versions that it had never selected](bugs/purge/repeated-purge-erases-unselected-versions.md)
- [The purge of a shared base filled every site's reserve](bugs/purge/shared-base-fills-the-reserve.md)
- [A purge left the superseded deltas on its content](bugs/purge/superseded-delta-discloses-base.md)
- [`--undo-purge` failed for one version that the backup never had](bugs/purge/undo-purge-partial.md)

### replication

- [An emptied replica beside a lost site hid saves, and gave locks, numbers and epochs twice](bugs/replication/emptied-replica-in-covering-set.md)
- [`LAG` fell to 0 while the same content stayed missing](bugs/replication/lag-restarts-from-zero.md)
- [One lagging replica failed listings beside a healthy quorum](bugs/replication/lagging-replica-denied-quorum.md)
- [A poll reported a number that its feed lacked](bugs/replication/poll-number-of-later-page.md)
- [Beside a slow owner, a rename sent its files whole over the WAN](bugs/replication/rename-beside-slow-node-sends-files-over-wan.md)
- [A replica that resumed in a busy depot never caught up](bugs/replication/resumed-replica-never-catches-up.md)
- [The retry of a large change got the directives of a refused attempt](bugs/replication/retry-inherited-staged-directives.md)

### requests

- [A node finished the downloads that their clients had abandoned](bugs/requests/abandoned-reads-continue.md)
- [Two limits differed from the manual](bugs/requests/batch-and-upload-limits.md)
- [A batched read took 2 s for each version to fail](bugs/requests/batch-waits-for-each-version.md)
- [A node answered calls that were meant for another](bugs/requests/call-answered-by-other-node.md)
- [`POST /v1/changes` ignores an unknown parameter](bugs/requests/change-ignores-unknown-parameter.md)
- [`show 0` answered `unavailable` after 16 s](bugs/requests/change-zero-is-unavailable.md)
- [A delayed save sealed half of a later upload](bugs/requests/delayed-save-of-upload.md)
- [A resumed upload was saved with a part of its bytes](bugs/requests/duplicate-upload.md)
- [Values at the ends of two ranges were refused](bugs/requests/extreme-values-refused.md)
- [The timeouts of a request's failing steps added up](bugs/requests/failed-steps-add-up.md)
- [A fallback holder waited for the hung disk of the owner that it replaced](bugs/requests/fallback-holder-waits-for-hung-owner.md)
- [A few users together took a node's whole limit](bugs/requests/few-users-take-whole-limit.md)
- [A large message had a fixed timeout, and was repeated forever](bugs/requests/fixed-call-timeout.md)
- [`inline_bytes_max` above 64 MiB kept a site from converging](bugs/requests/inline-limit.md)
- [A large round never ended on a congested link](bugs/requests/large-round-on-congested-link.md)
- [A change with many unknown parents got its error late](bugs/requests/late-error-of-large-change.md)
- [A read of versions in many depots got its errors late](bugs/requests/late-error-of-many-depots.md)
- [At a large site that is cut off, saves get 504 long after the first](bugs/requests/late-saves-get-504.md)
- [One page of a listing scanned all deleted files](bugs/requests/listing-scans-all-deleted-files.md)
- [A file with many heads broke its depot's listings](bugs/requests/many-heads-break-listings.md)
- [A parity test timed out in its set-up](bugs/requests/parity-test-times-out-in-setup.md)
- [An edit aborted its holders at the other sites](bugs/requests/prefetch-of-missing-window.md)
- [A raw upload stored a whole compressed member](bugs/requests/raw-upload-misses-stream.md)
- [A read timed out behind the transfer of its content](bugs/requests/read-behind-moving-transfer.md)
- [A read gave up before it had asked every node](bugs/requests/read-skips-nodes.md)
- [One request exhausted a node's memory](bugs/requests/references-exhaust-memory.md)
- [Two replies between nodes could exceed a message](bugs/requests/replies-above-message-limit.md)
- [A restarted site accepts a revoked token and serves a purged content](bugs/requests/restarted-site-forgets-records.md)
- [`save` confirmed a change that only one site had](bugs/requests/save-confirms-change-of-one-site.md)
- [A silent or lagging holder was taken for the absence of a content](bugs/requests/silent-holder-taken-for-absence.md)
- [A frame that arrived slowly showed no progress](bugs/requests/slow-frame-shows-no-progress.md)
- [A peer with a much longer round trip stayed down](bugs/requests/slow-peer-stays-down.md)
- [A full disk refused saves, and the alert stayed silent](bugs/requests/staging-errors-miss-alert.md)
- [Cached chunks of a replaced encoding failed reads forever](bugs/requests/stale-cached-chunks.md)
- [A stalled download delayed the rebuilds of other files](bugs/requests/stalled-download.md)
- [A new tag or branch added up the timeouts of its steps](bugs/requests/steps-add-their-timeouts.md)
- [A suffix range of an empty file got 416](bugs/requests/suffix-range-of-empty-file.md)
- [Two traffic tests failed when the machine stalled](bugs/requests/traffic-tests-fail-during-stalls.md)
- [Any number of arriving snapshots were rebuilt at once](bugs/requests/unbounded-incoming-rebuilds.md)
- [Verifications ran outside the job queues](bugs/requests/unbounded-verifications.md)
- [Plain HTTP connections kept large buffers outside the limits](bugs/requests/uncounted-read-buffers.md)
- [Request heads took memory outside the limits](bugs/requests/uncounted-request-heads.md)
- [Replies with many heads exhausted a node's memory](bugs/requests/unreserved-replies.md)
- [Unverified chunks reached `/v1/delta` and other nodes' caches](bugs/requests/unverified-chunks.md)
- [A verification waited for the nodes of a site one after another](bugs/requests/verify-waits-for-each-node.md)
- [Waiters for shared work failed one after another, or waited for a paused node](bugs/requests/waiters-fail-in-series.md)

### storage

- [One bad sector kept a node from starting](bugs/storage/bad-sector-fails-folio.md)
- [A node whose data directory blocked only reads stayed ready](bugs/storage/blocked-reads-of-data-directory.md)
- [Computed encodings took more disk than `content_cache_bytes`](bugs/storage/cached-encodings-on-disk.md)
- [A reset connection destroyed a resumable upload](bugs/storage/cancelled-append.md)
- [The copy of a cancelled request stayed at a node that did not own it](bugs/storage/cancelled-insert-is-never-handed-off.md)
- [A node that started with under 8 MiB free stayed unready](bugs/storage/catch-up-below-reserve.md)
- [A compaction removed a damaged record without a repair](bugs/storage/compaction-hides-damage.md)
- [A cut-off site with three full replicas failed reads](bugs/storage/cut-off-full-site.md)
- [Damage to a log's last batch, with a power cut, counts as a torn write](bugs/storage/damaged-last-batch.md)
- [The parity checker counts a damaged content that no version names](bugs/storage/damaged-orphan-counts-as-covered.md)
- [Damage to an upload's temporary file became the saved content](bugs/storage/damaged-spool.md)
- [A node went on acknowledging after its directory was unmounted or emptied](bugs/storage/data-directory-is-gone.md)
- [A download did not record the damage that it met](bugs/storage/download-records-no-damage.md)
- [A whole download waited for the check of a file of 0.3.0](bugs/storage/download-waits-for-trailer.md)
- [A save of a duplicate needed a holder of the original](bugs/storage/duplicate-needs-original.md)
- [A volume without a free inode was not reported as full](bugs/storage/exhausted-inodes.md)
- [After a failed recovery, a purge erased unrelated files](bugs/storage/failed-recovery-leaves-stale-index.md)
- [A node whose `fsync` kept failing refused its intact contents](bugs/storage/failing-fsync-stops-reads.md)
- [A file that held another valid encoding was served and never repaired](bugs/storage/file-with-another-encoding.md)
- [A full node fetched what it lacked again and again](bugs/storage/full-node-refetches.md)
- [A full node could not be relieved](bugs/storage/full-node-stays-full.md)
- [Full sites stayed unready after a restart](bugs/storage/full-replica-never-catches-up.md)
- [Replicas did not move off full nodes that had fallen behind](bugs/storage/full-replicas-do-not-move.md)
- [Two full replicas failed the list of locks](bugs/storage/full-replicas-fail-lock-list.md)
- [Two full replicas failed a list with a later lock](bugs/storage/full-replicas-lack-grant.md)
- [A full third site failed saves that a fallback holder could take](bugs/storage/full-third-site-fails-saves.md)
- [After a restart, parity could report a handed-off content as covered too early](bugs/storage/handed-off-content-is-covered-early.md)
- [A handoff stored 12 times the bytes, or repeated twice a second](bugs/storage/handoff-multiplies-bytes-or-repeats.md)
- [A head went back at two full replicas](bugs/storage/head-goes-back-at-full-replicas.md)
- [A hung content disk held the throttle of repair](bugs/storage/hung-disk-holds-repair-throttle.md)
- [A hung content disk blocked saves on healthy disks](bugs/storage/hung-disk-holds-thread-pool.md)
- [A hung content disk blocked the status, and then the node](bugs/storage/hung-open-blocks-status.md)
- [A flush of the catalog's index could take all the space that a handoff had freed](bugs/storage/index-flush-takes-freed-space.md)
- [A failed save's content kept a node pending for five minutes](bugs/storage/late-failing-fetch-misses-review.md)
- [Three kinds of lost contents were not reported](bugs/storage/loss-is-not-reported.md)
- [A power loss destroyed large files that had just moved into subdirectories](bugs/storage/moved-attachment-loses-its-name.md)
- [Another program could leave a node without a free byte](bugs/storage/no-space-after-another-program.md)
- [A node without a free byte could store no vote and no drop](bugs/storage/no-space-for-votes.md)
- [A failed disk could not return for minutes](bugs/storage/open-file-locks-failed-disk.md)
- [A range of a large file of 0.3.0 could have another file's bytes](bugs/storage/range-of-file-without-trailer.md)
- [A disk that was added again stayed failed](bugs/storage/readded-disk-stays-locked.md)
- [Reads and edits failed for lack of temporary space](bugs/storage/reads-need-free-space.md)
- [Released stripes returned after a crash](bugs/storage/released-stripes-return.md)
- [`PENDING` was 0 after a reload that removed a disk](bugs/storage/removed-disk-not-pending.md)
- [The simulation checked the repairs of a site that had reported pending work](bugs/storage/repair-check-of-a-lost-site.md)
- [The repair of a large site congested a slow link](bugs/storage/repair-congests-slow-link.md)
- [A repair onto another disk left descendants unreadable](bugs/storage/repair-onto-other-disk.md)
- [A restart forgot found damage](bugs/storage/restart-forgets-damage.md)
- [`save PATH` did not repair a content that was damaged at every site](bugs/storage/save-skips-damaged-lost-content.md)
- [A scrub cursor inside damage rebuilt the catalog's index forever](bugs/storage/scrub-cursor-in-damage.md)
- [The simulation's wait for a clean scrub could time out without damage](bugs/storage/scrub-wait-exceeds-timeout.md)
- [A scrub cycle that skipped an item counted as complete](bugs/storage/skipped-scrub-item.md)
- [A slow owner deferred handoffs without a bound](bugs/storage/slow-owner-defers-handoff.md)
- [A restart or a purge removed spare copies for good](bugs/storage/spare-copies-do-not-return.md)
- [A stalled append wrote into a later upload with its id](bugs/storage/stalled-append.md)
- [The status advised a reload for a failing `fsync` in the data directory](bugs/storage/status-advises-reload-of-data-directory.md)
- [The status said that parity was seconds behind while it covered nothing](bugs/storage/status-understates-parity-lag.md)
- [A stripe keeps a member of a removed node](bugs/storage/stripe-keeps-removed-node.md)
- [A stripe's member was freed while the stripe needed it](bugs/storage/superseded-member-is-freed.md)
- [A node with an empty content disk refused large saves](bugs/storage/temporary-file-exceeds-data-directory.md)
- [The systemd unit turned off the ordered reads of cold disks](bugs/storage/unit-refuses-mincore.md)
- [An unreadable page in a log's padding prevented the start](bugs/storage/unreadable-padding.md)
- [A failed write counted as damage to the content that was read](bugs/storage/write-error-counts-as-damage.md)
- [A holder's write error refused a valid save](bugs/storage/write-error-refuses-save.md)

### web-page

- [The page hid a change in a long line, and five smaller faults](bugs/web-page/long-lines-inherited-files-and-focus.md)
- [The page misreported changes and outages](bugs/web-page/misreported-changes.md)
- [The web page of a reconnected site looked current](bugs/web-page/reconnected-site-looks-current.md)
- [The web page showed a rename conflict only at its old path](bugs/web-page/rename-conflict-only-at-old-path.md)
- [The web page called some renames copies](bugs/web-page/web-page-calls-renames-copies.md)
- [A five-digit year replaced the list of changes](bugs/web-page/web-page-five-digit-year.md)
- [The web page folded paths differently from the nodes](bugs/web-page/web-page-folds-paths-differently.md)
- [The web page did not report a failed download](bugs/web-page/web-page-hides-failed-download.md)
- [A history with repeated renames was out of order](bugs/web-page/web-page-history-order.md)
- [All depots omitted locks and saves](bugs/web-page/web-page-omits-depots.md)
- [The web page omitted concurrent renames](bugs/web-page/web-page-omits-rename-conflicts.md)
- [The web page's search found nothing for a directory's name](bugs/web-page/web-page-search-misses-directories.md)
- [The web page of a cut-off site looked current](bugs/web-page/web-page-shows-old-data.md)

### workspace

- [An abandoned merge still dropped the other head](bugs/workspace/abandoned-merge-dropped-head.md)
- [A save after an adopted merge had no parent](bugs/workspace/adopted-merge-drops-parent.md)
- [`blame` credited merged lines to the merge](bugs/workspace/blame-credits-merger.md)
- [`blame` credits the merge after a rename in a copied branch](bugs/workspace/blame-misses-rename-in-copied-branch.md)
- [A change of case hid a directory](bugs/workspace/case-rename-hides-directory.md)
- [A change of case saved old content over an edit](bugs/workspace/case-rename-saved-old-content.md)
- [`cherry-pick` also applied a merged change](bugs/workspace/cherry-pick-applied-merged-change.md)
- [`cherry-pick` applied a part of a merge](bugs/workspace/cherry-pick-applies-part-of-merge.md)
- [A clone had the holder name of a moved workspace](bugs/workspace/clone-shares-holder-name.md)
- [A clone took the locks of a moved workspace](bugs/workspace/clone-takes-moved-locks.md)
- [A base that combined several trees hid changes](bugs/workspace/combined-merge-bases.md)
- [Other commands did not know of an unsaved merge](bugs/workspace/commands-ignore-unsaved-merge.md)
- [Readers ignored one of two concurrent merges, and took quadratic or exponential time](bugs/workspace/concurrent-merges-lose-a-record.md)
- [A branch of copies could be created inside another branch](bugs/workspace/copied-branch-inside-branch.md)
- [A copy of an old version gave its original a wrong parent](bugs/workspace/copy-cancels-undo.md)
- [An edited copy changed the parent of its source](bugs/workspace/copy-changes-parent-of-source.md)
- [A copy of a workspace of 0.3.0 released the original's lock](bugs/workspace/copy-of-old-workspace-releases-lock.md)
- [A decision about a file's path, mode or content dropped another of them](bugs/workspace/decision-drops-another-property.md)
- [A deep directory overflowed the stack](bugs/workspace/deep-directory-overflows-stack.md)
- [An unsaved deletion removed a file that was renamed to its path](bugs/workspace/deletion-succeeds-equal-head.md)
- [A denial of its old path broke an unsaved rename](bugs/workspace/denial-breaks-unsaved-rename.md)
- [An edit that keeps all metadata is missed](bugs/workspace/edit-keeps-metadata.md)
- [`edit` left a file read-only](bugs/workspace/edit-leaves-file-read-only.md)
- [An edit of a copied file needed quorums of the system depot](bugs/workspace/edit-of-copy-needs-system-depot.md)
- [An edit that was resolved over a deletion lost its ancestors](bugs/workspace/edit-over-deletion-loses-parent.md)
- [An edit that kept all metadata was missed](bugs/workspace/edit-that-keeps-metadata.md)
- [`sync --exact` and `bisect` deleted ignored files](bugs/workspace/exact-sync-deletes-ignored-files.md)
- [An output that differed only in case stopped the build loop](bugs/workspace/exact-sync-keeps-case-duplicate.md)
- [`sync --exact` exited with 0 and kept all edits](bugs/workspace/exact-sync-keeps-edits.md)
- [`sync --exact` failed on build outputs that cannot be saved](bugs/workspace/exact-sync-keeps-odd-outputs.md)
- [`sync --exact` discarded edits outside its tag](bugs/workspace/exact-sync-outside-its-tag.md)
- [A failed `mv` removed an empty directory](bugs/workspace/failed-mv-removes-empty-directory.md)
- [A failed probe dropped executable bits](bugs/workspace/failed-probe-drops-executable-bits.md)
- [`sync --exact` left a directory with status 0](bugs/workspace/failed-removal-of-directory.md)
- [A failed `resolve --into` left one edit at two paths](bugs/workspace/failed-resolve-into-duplicates-edit.md)
- [A failed `sync --shelf` counted heads as shown](bugs/workspace/failed-sync-shows-heads.md)
- [A failed `unlink` became a saved deletion](bugs/workspace/failed-unlink-becomes-deletion.md)
- [False conflict markers after a replacement](bugs/workspace/false-markers-after-replacement.md)
- [Losses that a wider workspace model found](bugs/workspace/finds-of-wider-workspace-model.md)
- [A cluster's first edit of a copy needed the system depot at two sites](bugs/workspace/first-edit-of-copy.md)
- [`save --force` could be numbered before what it had synced](bugs/workspace/forced-save-precedes-synced-change.md)
- [`sync --exact --force` failed on an ignored directory](bugs/workspace/forced-sync-fails-on-ignored-directory.md)
- [Frame boundaries hid a stale edit of a Zstandard file](bugs/workspace/frame-boundaries-hide-stale-edit.md)
- [A full disk turned the check for stale edits off](bugs/workspace/full-disk-disables-stale-check.md)
- [A hard-linked copy shared the state of its workspace](bugs/workspace/hard-linked-state.md)
- [A hint put a new file over a renamed one](bugs/workspace/hint-moves-new-file.md)
- [One LF hid the CR line ends of an ignore file](bugs/workspace/ignore-file-with-cr-and-lf.md)
- [A clone of several directories got half a change](bugs/workspace/included-directories-half-change.md)
- [One edited line counted as a whole merge](bugs/workspace/inferred-hand-merge.md)
- [`init` took the locks of a moved workspace](bugs/workspace/init-takes-moved-locks.md)
- [One invalid lockable file turned off all the others](bugs/workspace/invalid-lockable-file.md)
- [An invalid connection setting skipped a lock](bugs/workspace/invalid-setting-skips-lock.md)
- [Keeping a deleted file dropped the edits before its deletion](bugs/workspace/kept-file-drops-edits-before-deletion.md)
- [A killed `edit` kept its lock](bugs/workspace/killed-edit-keeps-lock.md)
- [A killed `resolve` could not be repeated](bugs/workspace/killed-resolve-not-repeatable.md)
- [The repetition of a killed save did not name some conflicts](bugs/workspace/killed-save-omits-conflicts.md)
- [The repetition of a killed save skipped its final steps](bugs/workspace/killed-save-skips-final-steps.md)
- [A killed `sync` recorded old bytes as the new version](bugs/workspace/killed-sync-keeps-old-file.md)
- [After a killed `sync`, `save` refused a correct edit as stale](bugs/workspace/killed-sync-keeps-replacement.md)
- [A killed `undo` could not be repeated](bugs/workspace/killed-undo-cannot-be-repeated.md)
- [A killed save of a large rename could not be resumed](bugs/workspace/large-rename-cannot-resume.md)
- [A text above 64 MiB counted as binary, and as free of markers](bugs/workspace/large-text-counts-as-binary.md)
- [A save of unknown outcome was recorded over later commands](bugs/workspace/late-record-overrides-commands.md)
- [`lock` and `edit` exited with 0 without the lock](bugs/workspace/lock-missed-files.md)
- [The workspace's record of a lock differed from the cluster's](bugs/workspace/lock-record-differed.md)
- [Repeated criss-cross merges gave a whole-file conflict](bugs/workspace/long-criss-cross-merge.md)
- [`sync` and `rm` removed the last copy of a content that every site had lost](bugs/workspace/lost-content-loses-last-copy.md)
- [After five lost saves, a file conflicted with its own base](bugs/workspace/lost-saves-conflict-with-own-base.md)
- [A lost version was refused or deleted beside a move](bugs/workspace/lost-version-beside-move.md)
- [A client in a container missed a mapped edit on overlayfs](bugs/workspace/mapped-edit-on-overlayfs.md)
- [Two resolutions of one overlap made the whole file overlap](bugs/workspace/markers-after-equal-resolutions.md)
- [The check of a merge result had gaps](bugs/workspace/merge-check-gaps.md)
- [A conflict of a merge did not follow `mv`](bugs/workspace/merge-conflict-stays-at-old-path.md)
- [A merge brought back an undone edit](bugs/workspace/merge-dropped-undo.md)
- [A merge dropped a cherry-picked reversal](bugs/workspace/merge-drops-picked-reversal.md)
- [A merge put an edit into another record, and took quadratic time](bugs/workspace/merge-edits-another-record.md)
- [The graph of merges lacked four kinds of record](bugs/workspace/merge-graph-lacks-edges.md)
- [A merge that was saved after a restore omitted a change for good](bugs/workspace/merge-into-lost-tree.md)
- [Every merge failed after a damaged restore](bugs/workspace/merge-names-lost-number.md)
- [A merge tool lost the unsaved edit](bugs/workspace/merge-tool-lost-unsaved-edit.md)
- [`resolve --tool` discarded finished merges](bugs/workspace/merge-tool-result-in-memory.md)
- [The next merge undid a reversal by hand](bugs/workspace/merge-undoes-reversal.md)
- [Merges in a workspace after a restore](bugs/workspace/merges-after-restore.md)
- [`revert PATH` and `save PATH` split an asset from its `.meta` file](bugs/workspace/meta-file-left-behind.md)
- [Three messages gave misleading advice](bugs/workspace/misleading-advice.md)
- [A mistyped `--include` emptied the workspace](bugs/workspace/mistyped-include.md)
- [A change of mode saved a binary file's old content](bugs/workspace/mode-change-saved-old-content.md)
- [`sync` fails once for a move across a bind mount](bugs/workspace/move-across-bind-mount.md)
- [A moved merge lost its ancestors](bugs/workspace/moved-merge-loses-ancestors.md)
- [A new file took the history of a vacated path](bugs/workspace/new-file-inherits-vacated-path.md)
- [Workspaces chose different heads of a pattern file](bugs/workspace/newest-pattern-file-by-time.md)
- [`sync --change` dropped an unsaved reversal](bugs/workspace/numbered-sync-drops-reversal.md)
- [A numbered tree used the latest ignore file above its prefix](bugs/workspace/numbered-sync-inherits-latest-patterns.md)
- [`sync --change` turned an unsaved rename into a copy](bugs/workspace/numbered-sync-splits-rename.md)
- [The hints after a rename deleted a colleague's kept edit](bugs/workspace/outdated-hint-deletes-kept-edit.md)
- [A copy between `Packages/` and `Assets/` kept its GUID](bugs/workspace/package-copy-keeps-guid.md)
- [Two insertions of equal length hid a stale edit of a large file](bugs/workspace/part-boundaries-hide-stale-edit.md)
- [An exact sync of a part deleted files that its tree ignores](bugs/workspace/partial-exact-sync-uses-latest-patterns.md)
- [`diff -p` showed equal lines for changed bytes](bugs/workspace/patch-hides-changed-bytes.md)
- [A conflict of paths kept the merge tool from its overlaps](bugs/workspace/path-conflict-hides-overlaps.md)
- [A pattern before empty CR lines matches nothing](bugs/workspace/pattern-before-blank-cr-lines.md)
- [`undo` and `cherry-pick` changed an outdated file](bugs/workspace/pick-changes-outdated-file.md)
- [`cherry-pick` needed the right to read a tag behind its source](bugs/workspace/pick-needs-right-to-read-tag.md)
- [The pick of a rename did nothing after a move to a denied path](bugs/workspace/pick-of-file-moved-to-denied-path.md)
- [`cherry-pick` patched another file with the same path](bugs/workspace/pick-patches-unrelated-file.md)
- [A picked or undone chain of renames moved an edit to another file](bugs/workspace/picked-chain-moves-edit.md)
- [A picked replacement deleted the file](bugs/workspace/picked-replacement-deletes-file.md)
- [`cherry-pick`, `undo` and `restore` matched files by path](bugs/workspace/picks-matched-files-by-path.md)
- [A pinned lockable file was changed without a lock](bugs/workspace/pinned-file-changed-without-lock.md)
- [The check of a prefix missed a stale edit of a gzip file](bugs/workspace/prefix-check-misses-stale-edit.md)
- [A listing omits a directory whose folded name is not in NFC](bugs/workspace/prefix-folded-twice.md)
- [A purged head kept its fix from being merged](bugs/workspace/purged-head-blocks-merge.md)
- [The correction after two concurrent merges removed a change, or was applied twice](bugs/workspace/race-correction-is-wrong.md)
- [A read-only output directory stopped the build loop](bugs/workspace/read-only-output-stops-build-loop.md)
- [Reading commands failed in a read-only workspace](bugs/workspace/read-only-workspace.md)
- [A rebuilt state took an undo for an outdated file](bugs/workspace/rebuilt-state-discards-undo.md)
- [A removed file could return with another file's bytes](bugs/workspace/removed-file-returns-with-other-bytes.md)
- [A chain of renames was saved or reverted in part](bugs/workspace/rename-chain-split.md)
- [Renaming a directory exposed its ignored files](bugs/workspace/rename-exposes-ignored-files.md)
- [A rename was stored as a copy with a new file id](bugs/workspace/rename-gets-new-file-id.md)
- [A hint named the wrong new path](bugs/workspace/rename-wrong-successor.md)
- [Several reorderings made reads slow](bugs/workspace/reordering-chain.md)
- [A repeated `mv` split a directory](bugs/workspace/repeated-mv-nests-directory.md)
- [A `resolve` of concurrent renames, repeated after exit status 4, stored its deletion twice](bugs/workspace/repeated-resolve-of-renames-stores-two-versions.md)
- [A repeated `undo` of a replacement reported a false conflict](bugs/workspace/repeated-undo-of-replacement.md)
- [A write to a replaced file below a mount point was lost](bugs/workspace/replaced-file-below-mount-point.md)
- [`resolve` trusted a lagging site](bugs/workspace/resolve-at-lagging-site.md)
- [`resolve` took every absent file for a deletion](bugs/workspace/resolve-deleted-absent-file.md)
- [`resolve` discards a saved undo after a rebuild of the state](bugs/workspace/resolve-discards-undo-of-rebuilt-state.md)
- [`resolve` dropped the parent of an edit that only a deletion succeeded](bugs/workspace/resolve-drops-parent-behind-deletion.md)
- [`cherry-pick` and `undo` took a `resolve --into` for a replacement](bugs/workspace/resolve-into-picked-as-replacement.md)
- [`resolve --into` left a colleague's content in the user's working file](bugs/workspace/resolve-into-replaces-own-edit.md)
- [`resolve` of a directory left an unwritten file out of the merge](bugs/workspace/resolve-of-directory-drops-merged-file.md)
- [`resolve` stored what `save` refuses](bugs/workspace/resolve-skipped-save-checks.md)
- [`restore` accepted an incomplete tree, and decided conflicts](bugs/workspace/restore-accepts-undecided-tree.md)
- [`restore` and `cherry-pick` wrote another spelling than the version's](bugs/workspace/restore-keeps-later-case.md)
- [`restore` of a renamed file's old path counted as a stale edit](bugs/workspace/restore-of-old-path-counts-as-stale.md)
- [`restore` rolled back only the synced files](bugs/workspace/restore-of-outdated-files.md)
- [A tag named another tree after a restore with damage](bugs/workspace/restore-tag-tree.md)
- [`restore` gave a file the content of another](bugs/workspace/restore-takes-unrelated-content.md)
- [`resolve` of a reused path decided the conflict of another file](bugs/workspace/reused-path-names-moved-conflict.md)
- [A reused path was taken for the renamed file](bugs/workspace/reused-path-taken-for-file.md)
- [`revert` deleted an edited copy that was never saved](bugs/workspace/revert-deletes-edited-copy.md)
- [`revert` succeeded after a failed directory read](bugs/workspace/revert-ignores-failed-directory-read.md)
- [A file that was rewritten during its check had its stale edit saved](bugs/workspace/rewrite-during-stale-check.md)
- [`rm` deleted the only copy of a lost version](bugs/workspace/rm-deletes-lost-version.md)
- [`save` adopted the older heads of a lagging site](bugs/workspace/save-adopts-heads-of-lagging-site.md)
- [A saved file could be incomplete after a power cut](bugs/workspace/save-does-not-flush.md)
- [An edit of a version without content could not be saved](bugs/workspace/save-needs-absent-base.md)
- [A save was numbered before an early synced change](bugs/workspace/save-omits-early-predecessors.md)
- [After a restore, `save` omitted the lost work](bugs/workspace/save-omits-lost-work.md)
- [`save` skipped an edited unshelved file that a pattern ignores](bugs/workspace/save-skips-edited-unshelved-file.md)
- [`save` stored a partial download](bugs/workspace/save-stores-partial-download.md)
- [Save took a new file for an old version](bugs/workspace/save-takes-new-file-for-old-version.md)
- [A save of 16 locked files took 8 round trips in place of 4](bugs/workspace/save-waits-for-lock-listings.md)
- [On tmpfs, the command after a save hashed the saved files again](bugs/workspace/saved-file-hashed-again-on-tmpfs.md)
- [Three ways in which a shelf omitted something with status 0](bugs/workspace/shelf-omits-files.md)
- [`unshelve` lost new files and directories](bugs/workspace/shelved-additions-are-untracked.md)
- [A reverted restore ended the check for stale edits](bugs/workspace/stale-check-after-revert.md)
- [A saved rename ended the check for stale edits](bugs/workspace/stale-check-after-saved-rename.md)
- [After a switch back, the check for stale edits lacked the other branch's version](bugs/workspace/stale-check-after-switch-back.md)
- [On tmpfs, the save after a checked one hashed the same files again](bugs/workspace/stale-check-causes-rehash.md)
- [The stale check failed on Windows when it downloaded a version twice](bugs/workspace/stale-check-downloads-over-open-file.md)
- [The check for stale edits ended although no editor had written](bugs/workspace/stale-check-ends-without-edit.md)
- [The check for stale edits evicted a version that it was about to read](bugs/workspace/stale-check-evicts-its-input.md)
- [The check for stale edits guessed a parent, and ended too early](bugs/workspace/stale-check-guessed-parent.md)
- [After several syncs, `save` needed five times a file's size on disk](bugs/workspace/stale-check-needs-five-copies.md)
- [The check for stale edits did not run](bugs/workspace/stale-check-not-run.md)
- [A buffer from before an unsaved merge was saved as that merge](bugs/workspace/stale-check-of-unsaved-merge.md)
- [The check for stale edits missed a repeated line](bugs/workspace/stale-check-repeated-lines.md)
- [A stale edit passed after a rename whose new path had two heads](bugs/workspace/stale-edit-after-rename-with-conflict.md)
- [A buffer from before `resolve` passed if its own edit was the larger one](bugs/workspace/stale-edit-after-resolve.md)
- [A stale edit passed after the user's own deletion was reversed](bugs/workspace/stale-edit-after-reversed-deletion.md)
- [A stale edit passed after one save of `undo` and `mv`](bugs/workspace/stale-edit-after-saved-undo-and-move.md)
- [A stale edit passed after a saved rename and a second, unsaved one](bugs/workspace/stale-edit-after-second-rename.md)
- [The check for stale edits misses some](bugs/workspace/stale-edit-missed.md)
- [`status`, `diff` and `locks` failed beside a `switch`, and a pager blocked `save`](bugs/workspace/status-beside-switch.md)
- [`status` beside a `sync` lists new directories as added](bugs/workspace/status-beside-sync-lists-directories.md)
- [`status` beside a `sync` showed false edits](bugs/workspace/status-beside-sync.md)
- [`switch` discarded an unsaved pick that equalled the other branch's file](bugs/workspace/switch-discards-equal-unsaved-work.md)
- [A save after `switch` was numbered before an earlier one](bugs/workspace/switch-drops-predecessors.md)
- [`switch` forgets an edited unshelved file at a deleted path](bugs/workspace/switch-forgets-unshelved-file.md)
- [`switch` dropped a change of case, and an interrupted one was stuck](bugs/workspace/switch-misjudges-unsaved-work.md)
- [`sync` advised a `revert` that did nothing](bugs/workspace/sync-advises-revert-of-new-file.md)
- [`sync` deleted the last copy of a content](bugs/workspace/sync-deletes-last-copy.md)
- [`sync` deleted a new file that equalled an old version](bugs/workspace/sync-deletes-new-equal-file.md)
- [`sync` on FUSE refused an unedited file](bugs/workspace/sync-on-fuse-false-change.md)
- [`sync` overwrote a lost undo of a name's case](bugs/workspace/sync-overwrites-lost-undo-of-case.md)
- [`sync` split a move by another program](bugs/workspace/sync-splits-external-move.md)
- [After a restore, `sync` undid lost changes of case and lost deletions](bugs/workspace/sync-undoes-lost-changes.md)
- [A build missed a renamed file](bugs/workspace/synced-rename-keeps-old-time.md)
- [A branch of a workspace's tag gave merges a wrong base](bugs/workspace/tag-branch-has-wrong-base.md)
- [Templates omitted real files, and saved temporary ones](bugs/workspace/template-patterns.md)
- [A failed or denied look-up counted as a stored version](bugs/workspace/unconfirmed-version-counts-as-stored.md)
- [`undo` missed a file whose old path got a new file in the same save](bugs/workspace/undo-misses-rename-stored-as-copy.md)
- [`undo` of a copy deleted the original](bugs/workspace/undo-of-copy-deletes-original.md)
- [`undo` skipped a version that was an unmerged head](bugs/workspace/undo-skips-unmerged-head.md)
- [`changes --unmerged-into` a branch of a tag listed too many](bugs/workspace/unmerged-changes-of-tag-branch.md)
- [An unreadable lockable file left synced files writable](bugs/workspace/unreadable-lockable-file.md)
- [`resolve` dropped a head that nobody was shown](bugs/workspace/unreported-heads.md)
- [`sync` moved an unsaved merge onto an undo](bugs/workspace/unsaved-merge-rebased.md)
- [`save` cannot see every writer](bugs/workspace/unseen-writers.md)
- [Pattern files did not apply until they were synced](bugs/workspace/unsynced-patterns-ignored.md)
- [The upgrade dropped a pending lost undo](bugs/workspace/upgrade-drops-lost-undo.md)
- [Seeds of the workspace model that failed](bugs/workspace/workspace-model-open-seeds.md)
- [A tag of a fresh clone omitted a file with a conflict](bugs/workspace/workspace-tag-omits-conflict.md)
- [A write to a file that a command had replaced was lost](bugs/workspace/write-to-replaced-file.md)
