# Design journal

Each entry records one decision: the problem, the options that were tried with their figures, the wrong guesses, and
the choice. Figures and terms date from when the entry was written. The [manual](../README.md#documentation) describes the product as it is now,
and its [glossary](../docs/reference/glossary.md) has today's terms. Older entries say "horizon" for the GC threshold, "refusal" for an abort record, and "beacon" for a cross-site heartbeat.

| Area | Entries |
|---|---|
| Transactions | [Timestamps](timestamps.md), [commit protocol](commit-protocol.md), [reused IDs](reused-ids.md), [the repeatable commit](repeatable-commit.md), [forwarded votes](forwarded-votes.md), [bound reads](bound-reads.md), [direct reads](direct-reads.md), [hot rows](hot-rows.md) |
| Client | [Batching](client-batching.md), [one client on many cores](client-scaling.md), [prepares from the client](client-prepares.md), [detecting a silent node](client-failure-detection.md) |
| Overload and limits | [Admission](admission.md), [the send window](send-window.md), [a hot shard](hot-shard.md), [hysteresis in shedding](shedding-hysteresis.md), [balancing leaders](leader-balancing.md), [limits on requests](request-limits.md), [bounds on memory and disk](memory-and-disk-bounds.md), [the write path's memory](memory-reserve.md) |
| Standby site | [The cut](cut.md), [spikes of the lag](standby-lag.md), [refills](standby-refill.md), [refills on a limited link](refill-pacing.md), [standby machines](standby-machines.md), [a standby node's restart](standby-restart.md), [failover and reconciliation](failover.md), [the order of reconciliation](reconciliation-order.md), [the bytes of a rejoin](rejoin-bytes.md), [common history](common-history.md), [proofs about lost history](history-proofs.md) |
| Node failures | [Failure detector](failure-detector.md), [old and damaged disks](old-disks.md), [quorum recovery](reforming.md), [what may delete a replica](false-evidence.md), [a rolled-back majority](rolled-back-majority.md), [slow disks](slow-disk.md), [slow networks](slow-network.md), [a returning node](returning-node.md), [re-replication](rereplication.md) |
| Storage | [Layout](storage-layout.md), [partitioned tiers](partitioned-tiers.md), [write-ahead log](write-ahead-log.md), [disk priority](disk-priority.md), [the log as the value store](value-log.md), [row cache](row-cache.md), [cold lookups](cold-lookups.md), [short scans](short-scans.md), [pinned snapshots](pinned-snapshots.md), [codec faults](codec-faults.md) |
| Throughput and latency | [One machine](performance.md), [round trips](latency.md), [event loops and transport](event-loop-and-transport.md), [flush policy](flush-policy.md), [the request path](request-path.md), [thread preemption](thread-preemption.md), [background work](background-priority.md), [CPU per commit](cpu-per-commit.md), [idle sites](idle-sites.md) |
| Scale | [Scale-out](scale-out.md), [separate machines](separate-machines.md), [data larger than memory](larger-than-memory.md), [the large run](large-run.md), [unexplained events](unexplained-stalls.md) |
| Operations | [Versions and settings](versions-and-settings.md), [findings](findings.md), [credentials](credentials.md), [removing data and the audit log](removing-data.md) |
| Feed and backup | [Change feed](change-feed.md), [backup](backup.md), [point-in-time recovery and undo](point-in-time-recovery.md), [jobs](jobs.md) |
| Verification | [Simulator](simulator.md), [drills](drills.md), [acceptance test](acceptance-test.md), [mutants](mutants.md), [code review](code-review.md), [a second review](review.md) |
| Test infrastructure | [Load generator](load-generator.md), [link emulator](link-emulator.md), [local processes](local-processes.md) |
| Structure | [Package layers](package-layers.md), [the manual](manual.md) |
| Past measurements | [Baseline](baseline.md), [the peak](peak-results.md), [the first release](figures-of-4d6bfe6.md), [costs of single operations](operation-costs.md), [drill results](drill-results.md) |

## Bugs

Each file says who found the bug, how it showed, its cause, its fix and its test. [Their cost to the main job](cost-of-version-3.md) was measured together.
The open bugs are the README's [known issues](../README.md#known-issues).

- [A merge that had filled the disk kept its deleted output open, so the disk stayed full](bug-abandoned-merge-keeps-disk-full.md)
- [The snapshots of timed-out `OpenSnapshot` calls took all pins after a short link failure](bug-abandoned-snapshots-block-backup.md)
- [A promoted site answered `aborted` to a request that the old primary committed](bug-aborted-flag-for-lost-commit.md)
- [Several mutations of one key were checked as their sum, not in order](bug-adds-out-of-order.md)
- [Callers without credentials exhausted a node's memory with unread HTTP/2 responses](bug-anonymous-http2-memory.md)
- [With entries of two failovers on one key, `reconcile apply` took its own write for a client's](bug-apply-conflicts-with-own-write.md)
- [`reconcile apply --all` stopped at an overloaded shard](bug-apply-stops-at-overloaded-shard.md)
- [A fork below the checkpoint dropped pending reconciliation entries](bug-archive-drops-pending-entries.md)
- [`standby attach` on restored disks did not expire earlier transaction IDs](bug-attach-keeps-earlier-ids.md)
- [The role `read` could remove every administrative command from the output of `audit`](bug-audit-records-hidden-by-reader.md)
- [The audit log reported a successful switchover as failed if its command was interrupted](bug-audit-result-of-interrupted-procedure.md)
- [The continuous backup paired a standby's base with another history's log, and `restore` loaded a state that never existed](bug-backup-base-of-other-history.md)
- [With a slow clock on the backup's machine, `restore --to` included later transactions and `undo` deleted later rows](bug-backup-clock-shifts-restore-time.md)
- [The continuous backup followed a reinitialized deployment whose change history had expired, and pruned the old one](bug-backup-follows-deployment-after-expiry.md)
- [After a disaster, the running continuous backup stored the empty replacement, and `restore` succeeded with no rows](bug-backup-follows-recreated-deployment.md)
- [The continuous backup never took a base while the standby was far behind](bug-backup-loops-on-stale-standby.md)
- [The continuous backup served its metrics on all interfaces without TLS or authentication](bug-backup-metrics-open.md)
- [A continuous backup that restarted after the primary's clocks had jumped ahead claimed the whole period of the jump](bug-backup-resumes-across-clock-jump.md)
- [After a promotion, the continuous backup stored nothing for 90 s while it searched for the fork](bug-backup-stalls-in-fork-search.md)
- [The continuous backup and `watch` stayed on a replaced primary, and a restore silently lacked the new primary's commits](bug-backup-stays-on-old-primary.md)
- [A backup of 540 MB to S3 failed after 120 s on a steady uplink of 30 Mbit/s](bug-backup-upload-timeout.md)
- [A refused large message ended a `Batch` stream with `THROTTLED`, although its unanswered commits took effect](bug-batch-status-denies-commits.md)
- [A node whose stderr was blocked looked healthy, and hung as soon as another node failed](bug-blocked-log-pipe-hangs-node.md)
- [If both control leaders lost the other site, reads and writes stopped](bug-both-control-leaders-lose-link.md)
- [A row diff within a site read both whole copies instead of the changed keys](bug-catch-up-reads-all-rows.md)
- [`restore` reported an intact backup as damaged if S3 responses had no `Content-Length`](bug-chunked-response-reads-empty.md)
- [Clients that wrote its keys starved the apply of a large entry](bug-clients-starve-apply.md)
- [A step of one node's clock misdated commits, briefly or for as long as another node was down](bug-clock-step-escapes-correction.md)
- [A node died of SIGPIPE once its log reader had gone, and the unit did not restart it](bug-closed-log-pipe-kills-node.md)
- [An unread `Batch` stream that the node ended kept its large response outside the budget](bug-closed-streams-exceed-memory.md)
- [With several hundred shards, `rejoin` never finished after a lifted lag limit](bug-collector-starves-later-shards.md)
- [`promote --force` and `reconcile` waited 20 s for the host names of a lost site](bug-commands-wait-for-lost-sites-names.md)
- [One commit with a large `RequireValue` loaded the values of all its other conditions](bug-conditions-load-all-values.md)
- [A consumer that followed the feed from its own snapshot could hold rows that a promotion then lost](bug-consumer-snapshot-has-lost-rows.md)
- [A standby node's crash during the installation of a refill left nothing to promote](bug-crash-during-refill.md)
- [A revoked token stayed valid if the new `tokens.json` had been unreadable for a moment](bug-credentials-file-not-reread.md)
- [One failed connection between the sites stopped all writes](bug-cross-site-pair-stops-writes.md)
- [Lock owners that write each other's rows on two shards refuse each other until they time out](bug-crossing-lock-owners-livelock.md)
- [With damaged archives on two replicas, the intact third never exported](bug-damaged-archives-block-export.md)
- [One damaged file of the newest base blocked other states, and pruning deleted the only intact base](bug-damaged-base-replaces-intact-one.md)
- [A follower that found its own table damaged during a row diff neither stopped nor caught up](bug-damaged-follower-retries-diff.md)
- [One flipped bit in an old base's manifest blocked every restore, and the continuous backup](bug-damaged-manifest-blocks-all-bases.md)
- [Deleting one damaged archive segment gave up all earlier segments](bug-damaged-segment-drops-earlier-commits.md)
- [One damaged block on a leader blocked a replica's rebuild, and the leader kept running](bug-damaged-source-blocks-rebuild.md)
- [Beside a dead node, a node that received no large packets kept the leaderships of healthy shards](bug-dead-and-lossy-node-block-resolution.md)
- [A row diff whose target had died kept the source's replaced tables for 5 minutes](bug-dead-diff-target-holds-tables.md)
- [A slow gRPC lock owner without `priority` starves beside others without one](bug-default-priority-owner-starves.md)
- [Lock owners with the default `priority` starve a `GetForUpdate` writer](bug-default-priority-starves-lock-owner.md)
- [A delayed report renewed the history lease after a rollback](bug-delayed-report-renews-history-lease.md)
- [`delete --prefix` succeeded and deleted nothing, if an earlier one had been interrupted](bug-delete-prefix-stale-cursor.md)
- [On a full node, deleting a few large rows among many small ones started no merge](bug-deleted-large-rows-free-no-space.md)
- [Deleting rows on a full node started no compaction, so writes stayed refused](bug-deletes-free-no-space.md)
- [A client that disconnected during a large commit leaked the node's request memory](bug-disconnect-leaks-request-budget.md)
- [A second forced failover made a dismissed entry pending again, and `apply --all` applied it](bug-dismissed-entry-applied.md)
- [A dismissed or applied transaction got a second entry after `node recover`, and `apply --all` wrote it](bug-dismissed-undecided-entry-returns.md)
- [A diverged replica's cross-shard commit was exported as several incomplete entries](bug-diverged-commit-splits-entry.md)
- [A replica with the last copy of acknowledged commits was deleted without an export](bug-diverged-replica-exports-nothing.md)
- [The node that a rollback had spared answered from the lost history, and split an acknowledged transaction](bug-diverged-replica-serves-reads.md)
- [`restore --dry-run` reported a damaged continuous backup as verified](bug-dry-run-skips-older-files.md)
- [A node with an empty disk restarted its site alone, and evicted the intact nodes that had joined through `node add`](bug-empty-node-evicts-added-nodes.md)
- [A standby whose first machine had been removed never refilled after a disk replacement](bug-empty-standby-awaits-removed-node.md)
- [With one address in `--endpoints`, `status --check` and `audit` silently omitted other nodes](bug-endpoints-hide-other-nodes.md)
- [After both sites had been promoted, an entry named a timeline that began after its commit](bug-entry-names-later-timeline.md)
- [An entry took the fork of its last part, which could hide a client's write from `reconcile apply`](bug-entry-takes-highest-fork.md)
- [After a stall, a reconciliation entry's `commit_time` was seconds before the request was sent](bug-entry-time-precedes-request.md)
- [While the control group moved, a majority of its voters did not suffice for epochs](bug-epochs-from-moving-control-group.md)
- [With one dead node, the exclusion of a flapping or stalled peer took a group's majority away](bug-exclusion-removes-majority.md)
- [An expired recovery order let one replica replace a majority's commits](bug-expired-order-overwrites-majority.md)
- [`export` wrote the rows of a job that had started at deployment version 1, and `import` refused the file](bug-export-has-job-rows.md)
- [`export FILE` replaced a file that appeared while it ran](bug-export-replaces-newer-file.md)
- [A failover at the start of a restore left rows without a job, so the restore could not be resumed](bug-failover-loses-restore-job.md)
- [A cross-shard transaction with a stale read failed with `ErrConditionFailed`, which no serial order returns](bug-failure-before-validation.md)
- [A cross-shard commit's failed condition named a key that no serial order names](bug-failure-shows-half-transaction.md)
- [A fast clock on the backup's machine limited a base to 1 MiB/s per shard](bug-fast-clock-throttles-base.md)
- [After a rollback and a forced promotion, the feed names a fork above a lost commit](bug-feed-fork-hides-rollback.md)
- [The feed delivered two requests with one ID and timestamp as one transaction](bug-feed-merges-reused-id.md)
- [After disks were reverted in place, the confirmed feed delivered a part of a transaction](bug-feed-splits-transaction-after-rollback.md)
- [Promoting a fenced former primary reported a loss window that started after lost commits](bug-fenced-promotion-window.md)
- [`upgrade finalize` succeeded before the standby had the version](bug-finalize-misses-standby.md)
- [A failover revived a finished import, and the next import of that file wrote nothing but succeeded](bug-finished-job-returns-after-failover.md)
- [A standby with a complete first copy could not be promoted if the primary failed before announcing the end of that copy](bug-first-copy-refuses-promotion.md)
- [`rejoin` failed if it ran just after the link returned, and `promote` if it ran during an election](bug-first-promote-or-rejoin-refused.md)
- [While release 4d6bfe6 takes part, a started node ships on a history check from before its start](bug-first-release-verdict.md)
- [With five replicas, two dead nodes stopped the whole primary site](bug-five-replicas-two-failures.md)
- [A node that heard its peers only every half second kept its leaderships, and transactions stayed in doubt](bug-flapping-node-keeps-leaderships.md)
- [The former sole voter of the control group refused to start with an unusable log](bug-former-sole-control-voter-refuses-to-start.md)
- [A former sole voter with an unusable log refused to start, although its shard had grown](bug-former-sole-voter-refuses-to-start.md)
- [`examples/freight` corrupted its index and charged another account if a name was not UTF-8](bug-freight-example-encoding.md)
- [A full commit archive filled the old primary's disk during its rejoin](bug-full-archive-blocks-rejoin.md)
- [A continuous backup on a full volume deleted nothing, even with a shorter `--retention`](bug-full-backup-volume-never-pruned.md)
- [A multi-key Get with a small value before large ones loaded up to 256 MiB at once](bug-get-many-exceeds-memory.md)
- [The resume token that `feed.proto` described skipped the second of two requests with one ID](bug-grpc-token-recipe-skips-transaction.md)
- [A link failure after a switchover's handover offer leaves no site that accepts writes](bug-handover-link-failure.md)
- [Health watches without credentials took a node to twice its memory budget](bug-health-watches-memory.md)
- [A node with a failed disk answered HTTP 503 for writes that had committed](bug-http-503-for-applied-write.md)
- [HTTP refused a correctly encoded key if the path also had a literal brace](bug-http-literal-brace.md)
- [The JSON routes ignored the query, so `PurgeLostTransactions?dry_run=true` purged](bug-http-query-ignored.md)
- [With a base URL that ends in `/`, HTTP reads, writes and deletes succeeded on another key](bug-http-redirect.md)
- [An HTTP/1.0 `PUT` without `Content-Length` stored an empty value](bug-http10-put-stores-empty-value.md)
- [An HTTP/1.0 `GET` returned a truncated value as a success if its node died](bug-http10-truncated-value.md)
- [`import` silently dropped a repeated `key_base64` or `value_base64`, and altered invalid UTF-16](bug-import-accepts-invalid-lines.md)
- [`import -` ignored the first SIGTERM while its input was silent](bug-import-ignores-first-signal.md)
- [A resumed `import` reported all rows as imported, although those of the interrupted run had been deleted](bug-import-resume-skips-deleted-rows.md)
- [Reads that waited for one in-doubt key made their shard refuse requests for other keys](bug-in-doubt-key-blocks-shard.md)
- [A signal that interrupted a sync or an allocation of the log stopped the node](bug-interrupted-log-sync.md)
- [An interrupted `standby suspend` took effect when the majority returned](bug-interrupted-suspend-takes-effect.md)
- [`watch --until` exited with 0 when it was interrupted early](bug-interrupted-watch-reports-success.md)
- [An invalid `tokens.json` or `ca.crt` left revoked credentials valid without a time limit](bug-invalid-credentials-file.md)
- [A node that refused all tokens passed `/readyz` and `status --check`](bug-invalid-tokens-file-looks-healthy.md)
- [One isolated standby node made new clients read from, and write to, a replaced primary](bug-isolated-node-ends-discovery.md)
- [A job that was interrupted before `upgrade finalize` could be neither resumed nor discarded after a rollback](bug-job-blocked-by-rollback.md)
- [A job succeeded without the standby while the lag limit was lifted](bug-job-succeeds-without-standby.md)
- [A job skipped its wait for the standby because one cut-off node remembered a lifted lag limit](bug-job-trusts-cut-off-node.md)
- [Keeping a primary that was restored to an earlier timeline left a partial transaction, without a flag or warning](bug-kept-primary-of-older-timeline-splits.md)
- [A large commit starves behind medium commits that are refused too](bug-large-commit-starves-behind-medium.md)
- [A large commit was refused until its timeout while smaller writes kept the memory in use](bug-large-commit-starves.md)
- [`reconcile apply` could never apply a lost transaction above about half of the size limit](bug-large-entry-unappliable.md)
- [A one-shot transaction expired in every attempt if its upload took over 10 s](bug-large-one-shot-expires.md)
- [A node could not start on a device with logical sectors above 4 KiB](bug-large-sector-log-write.md)
- [`reconcile apply` overwrote a key with an earlier entry that had reached the log after a later one was applied](bug-late-entry-overwrites-successor.md)
- [A continuous backup that started before its volume was mounted deleted every base](bug-late-mount-destroys-backup.md)
- [While the lag limit was lifted, lost commits that had reached the tables were exported only as rows](bug-lifted-limit-exports-rows.md)
- [With the lag limit lifted, a failover lost a dismissal, and `apply --all` applied the entry before the rejoin](bug-lifted-limit-loses-dismissal.md)
- [`reconcile export` and `list` answered from a replaced primary at random, with an empty log](bug-list-from-replaced-primary.md)
- [After `node recover --allow-partial-transactions`, a commit that is live also has a pending entry](bug-live-commit-exported-as-row.md)
- [A primary that was started from file-by-file copies of running nodes served partial transactions](bug-live-copy-splits-transactions.md)
- [Abandoned locks that had been renewed in another order stopped all commits for over 20 s](bug-lock-expiry-quadratic.md)
- [A writer that held its row's lock starved beside `Add`s from transactions that had locked other keys](bug-lock-owner-adds-starve-writer.md)
- [Writes that wait for one advisory lock make their shard refuse other keys](bug-lock-waiters-block-other-keys.md)
- [A node that received no large packets kept its leaderships, and transactions stayed in doubt for up to 28 s](bug-lossy-node-blocks-resolution.md)
- [After a failover during `restore`, `reconcile apply --all` applied the restore's `Add`s a second time](bug-lost-restore-adds-applied-twice.md)
- [A sector lost from the log's last second dropped acknowledged entries without an error](bug-lost-sector-drops-acknowledged-entries.md)
- [A rolled-back control group stalled for good once a returning node had spread a higher state version from the lost history](bug-lost-state-outranks-fence.md)
- [A slow `Update` that scans many changing ranges misses its deadline](bug-many-ranges-still-starve.md)
- [Without re-replication, a membership change waited for a dead node without a limit](bug-membership-waits-for-dead-node.md)
- [A primary that resumes from a memory snapshot continues its incarnation with other commits, and the sites differ unnoticed](bug-memory-snapshot-repeats-incarnation.md)
- [The migration from deployment version 1 doubled the disk space of small shards](bug-migration-doubles-disk-space.md)
- [The test of an unpromotable standby minority depended on the phase of the checkpoint marks](bug-minority-test-depends-on-mark-phase.md)
- [Without the manifest of the base after a gap, `restore` loaded the abandoned history](bug-missing-base-selects-abandoned-history.md)
- [A membership change ended the check of a restored shard, which then served half a transaction](bug-move-clears-restored-mark.md)
- [A replica that had moved away kept its commit archive while it held a pinned snapshot](bug-moved-replica-keeps-archive.md)
- [A transaction that locked many rows with slow queued writers starved, although it was the oldest](bug-multi-row-locks-starve.md)
- [A new client that reached both sites read stale values from a replaced primary](bug-new-client-reads-replaced-primary.md)
- [`OpenSnapshot` returned a snapshot that had already expired](bug-new-snapshot-already-expired.md)
- [After `upgrade finalize --force`, a standby logged batches in formats that crashed its older nodes](bug-newer-batches-reach-older-standby.md)
- [One node that could not send to the other site stopped all reads and writes of the primary](bug-node-cannot-send-to-other-site.md)
- [`node remove` of a running node ended the snapshots that only it held](bug-node-remove-drops-snapshot.md)
- [One flipped bit in an obsolete log segment discarded the whole log, even of a shard's only replica](bug-obsolete-segment-discards-log.md)
- [A standby node with a disk from when its site was the primary never caught up, which stopped all writes](bug-old-primary-disk-stalls-standby.md)
- [An old primary that returned after `standby attach` never fenced itself, although the link worked](bug-old-primary-unfenced-after-attach.md)
- [An unreadable segment from before a gap blocked the restore of the latest state](bug-old-segment-error-blocks-restore.md)
- [A standby on disks from before the upgrade was promoted without waiting for the read lease that it had granted](bug-old-standby-disks-skip-lease-wait.md)
- [With TLS, one application got only 6 of the 8 feeds per node that the previous release served](bug-one-application-loses-feeds.md)
- [`2020-01-1T09:30:00Z` was accepted, and meant January 10](bug-one-digit-day-misparsed.md)
- [A cross-shard write without locks starved beside `GetForUpdate` on its keys, and so did `reconcile apply`](bug-one-shot-starves-beside-locks.md)
- [Assigning an earlier value to a `OneShot` variable made its copies commit other rows](bug-oneshot-assignment-overwrites-copies.md)
- [After a refill and a switchover, `Resolve` forgot a commit's outcome in under 30 s](bug-outcome-forgotten-after-refill.md)
- [A node that had missed the return of the lag limit served stale direct reads, and acknowledged a commit late](bug-outdated-node-skips-read-lease.md)
- [A standby node with an outdated state or binary made `standby suspend` refuse the only primary](bug-outdated-standby-blocks-suspension.md)
- [One oversized `ADD_NODES` request blocked the control group's log](bug-oversized-node-description.md)
- [One owner's overlapping range locks stopped other callers' commits for 10 s](bug-own-range-locks-quadratic.md)
- [Commits stayed in doubt for 18 s when the majority needed a replica that was catching up](bug-paced-catch-up-blocks-resolution.md)
- [A packed list counted as one element of a request](bug-packed-list-evades-element-limit.md)
- [A partial partition left transactions in doubt until it healed, if the withdrawn leader had only draining followers](bug-partial-partition-without-successor.md)
- [A short partition at the start of `node remove` gave up the disk of a running standby node](bug-partition-at-remove-destroys-cut.md)
- [A short pause of a standby node during its `node remove` discarded its replicas, with the cut and any unexported commits](bug-pause-during-removal.md)
- [A pause of a leaving node ended the snapshot that its `node remove` waited for](bug-pause-ends-awaited-snapshot.md)
- [A pause of the serving node expired a feed whose history was reachable](bug-pause-expires-feed.md)
- [A paused `restore` whose job had ended wrote purged reconciliation entries back](bug-paused-restore-undoes-purge.md)
- [Two continuous backups shared a location after a long pause, and deleted each other's bases](bug-paused-writer-deletes-bases.md)
- [A power failure during the creation of a Pebble manifest could leave a base that does not open](bug-pebble-marker-without-manifest.md)
- [`watch --until +5m` meant five minutes ago](bug-plus-duration-means-past.md)
- [An earlier entry overwrote a later one that the previous release had applied](bug-previous-release-apply-has-no-position.md)
- [A node that died during a membership change stopped both that change and automatic re-replication](bug-procedure-blocks-rereplication.md)
- [A promoted standby acknowledged commits that one lost disk destroyed](bug-promoted-site-has-one-copy.md)
- [`promote --force` had no timeout while the link worked, so a standby node's failure left both sites fenced](bug-promotion-hangs-with-live-link.md)
- [One HTTP 404 from a proxy made a starting continuous backup delete a complete base](bug-proxy-404-deletes-base.md)
- [`rejoin` wrote the keys and values of purged entries back into the reconciliation log](bug-purged-values-return.md)
- [`put --file -` counted the wait for its input against `--timeout`](bug-put-input-timeout.md)
- [Writers that queued with `GetForUpdate` conflicted if they did not write the locked key](bug-queued-writers-conflict.md)
- [One `Get` that locked keys in the form of range locks stopped all writes of the site](bug-range-lock-names.md)
- [After one read error, a resumed `restore` advised starting over in a new deployment](bug-read-error-refuses-resumed-restore.md)
- [One transient read error made `undo` revert earlier commits, and `restore --to` omit commits](bug-read-error-shifts-undo-window.md)
- [A gateway that had missed its fence returned a read point of the replaced timeline](bug-read-point-after-fence.md)
- [The copies of read ranges for all shards were outside every budget](bug-read-ranges-exceed-memory.md)
- [One reader's unread responses made a node refuse all other requests above 16 KiB](bug-reader-takes-decoded-budget.md)
- [Concurrent reads exhausted a low file limit and stopped every node](bug-reads-exhaust-descriptors.md)
- [`reconcile` commands waited without a timeout if their node became silent](bug-reconcile-hangs-on-silent-node.md)
- [After `node remove`, `node recover` said that every group had a majority, and left shards unavailable](bug-recover-after-remove.md)
- [`node recover` exports a transaction that was reported as aborted as a complete entry](bug-recover-exports-aborted-transaction.md)
- [`node recover` marked the standby's last replica as stale, and reported the site as available](bug-recover-invalidates-standby.md)
- [A `node recover` that named running voters let a partition split the site](bug-recover-of-running-nodes-splits-site.md)
- [`node recover`, and keeping the primary's history after a loss, left a cross-shard transaction on only some of its shards](bug-recover-splits-transaction.md)
- [After `node recover` and a promotion of the standby, entries named the wrong timeline and reported false changes](bug-recover-then-promote-mislabels-entries.md)
- [A prepare had an entry of its own beside that of its commit](bug-recovered-prepare-exported-twice.md)
- [A refill of the standby ended its open snapshots](bug-refill-drops-snapshot.md)
- [A refill installed rows of different timestamps, which left the standby without a cut](bug-refill-mixes-timestamps.md)
- [With the lag limit lifted, a refill stopped the primary's large writes](bug-refill-starves-large-writes.md)
- [The role `monitor` exhausted a node's memory with unread reflection responses](bug-reflection-echo-memory.md)
- [Refused `Admin` calls left no audit record](bug-refused-admin-calls-not-audited.md)
- [A refused `node remove` left the lag limit lifted](bug-refused-remove-lifts-lag-limit.md)
- [A reinitialized primary never noticed its lost history if its initial nodes had been removed](bug-reinitialized-primary-never-fences.md)
- [Just after a start, `rejoin --dry-run` said that a site with lost commits had its last commit at 0.0](bug-rejoin-dry-run-names-no-commit.md)
- [After `standby suspend --node` or `standby attach`, `rejoin` reported "has caught up" while the site was far behind](bug-rejoin-reports-caught-up-early.md)
- [After a control election in the rejoining site, `rejoin` reported 0 lost commits although there were 100](bug-rejoin-reports-partial-count.md)
- [A rejoining site with a restored disk could be promoted, and then lacked part of a transaction from before the loss window](bug-rejoined-old-disk-promoted.md)
- [The Go client of 148423d leaves snapshots open after a short link failure](bug-released-client-leaks-snapshots.md)
- [`node remove` just after `standby suspend` claimed that a dead standby node may hold lost commits](bug-removal-after-suspension-asks-for-force.md)
- [`node remove` gave up a standby's last copy while the primary's shard had no majority](bug-removal-before-recover.md)
- [After `node recover`, `node remove` of a stopped standby node dropped the last copy of lost commits](bug-removal-before-standby-forks.md)
- [A removal through the API gave up a standby node's disk after 400 ms of silence](bug-removal-by-api-gives-up-disk.md)
- [`node remove` gives up a standby's last copy before its refill has ended](bug-removal-done-before-refill.md)
- [`node remove` did not wait for a diverged replica's export](bug-removal-drops-diverged-replica.md)
- [`node remove` dropped a node's spooled commits](bug-removal-drops-spooled-commits.md)
- [`node remove` of a stopped standby node dropped its unexported lost commits without saying so](bug-removal-drops-unexported-commits.md)
- [During `rejoin --lost`, `node remove` gave up an intact disk's unexported commits without `--force`](bug-removal-during-lost-rejoin-drops-commits.md)
- [`node remove` without `--force` dropped lost commits if a shard's survivor was outdated](bug-removal-trusts-outdated-replica.md)
- [`node remove` of a running and a dead standby node waited without end for a lost snapshot, with the lag limit lifted](bug-removal-waits-for-lost-snapshot.md)
- [With `--endpoints`, `node remove` gave up the disk of a running node, and `node recover` missed survivors](bug-remove-via-endpoints-destroys-cut.md)
- [A removed node that was initialized again kept the old primary from rejoining](bug-removed-node-blocks-rejoin.md)
- [A removed standby node accepted the record of a suspension, so a loss window was too short without any override](bug-removed-node-takes-suspension-record.md)
- [Two removed standby nodes that booted again took over the control group, and turned the primary back into a standby](bug-removed-nodes-override-primary.md)
- [A power failure undid a successful `token revoke`, and removed a finished `export`](bug-rename-not-synced.md)
- [One `repeatable` commit committed twice if both sites had been promoted](bug-repeatable-commit-on-both-timelines.md)
- [A commit that is sent again after a restore is both live and exported](bug-repeated-commit-after-restore.md)
- [A repeated merge dropped an entry of undecided prepares](bug-repeated-merge-drops-undecided-entry.md)
- [A promotion after `node recover` dropped parts of lost transactions](bug-kept-vote-drops-lost-part.md)
- [A successful procedure was reported and audited as failed once a later one had replaced it](bug-replaced-procedure-audited-as-failed.md)
- [A standby that `standby attach` had replaced still confirmed commits, and took the change stream from the attached one](bug-replaced-standby-stays-attached.md)
- [A commit that was sent again without `repeatable` could get an error that advises a retry](bug-resent-commit-is-refused.md)
- [A node that refused a resent commit unread advised a new attempt](bug-resent-large-commit-is-throttled.md)
- [A lost commit whose caller-chosen ID started with "reconc" after its epoch got no entry](bug-reserved-transaction-id.md)
- [A response to a stream that was reset during the send stayed in the send budget](bug-reset-stream-leaks-send-budget.md)
- [A node that kept restarting held a promoted site read-only](bug-restarting-node-blocks-writes.md)
- [`restore` and `--dry-run` accepted a log segment of another backup, and commits were silently missing](bug-restore-accepts-foreign-segment.md)
- [A disk replacement or a restart ended the check of restored disks](bug-restore-check-ends-early.md)
- [`restore` loaded lost commits without `--include-lost-commits`](bug-restore-loads-known-lost-commits.md)
- [A restore that was resumed from a second backup of the deployment succeeded with missing rows](bug-restore-resumed-from-other-backup.md)
- [`restore --to` loaded commits that a promotion had lost, without saying so](bug-restore-revives-lost-commit.md)
- [`restore --to timestamp:N` of a lost commit succeeded without that commit if the log had no gap](bug-restore-timestamp-above-fork.md)
- [After a disk rollback, `restore --to timestamp:N` silently restored another history, without commit N](bug-restore-timestamp-of-other-history.md)
- [A restore to the latest listed time could not be continued by its next part, or resumed](bug-restore-to-listed-end.md)
- [`reconcile apply` took the write of a restored entry for a client's](bug-restored-apply-conflicts-with-own-write.md)
- [A primary that was restored from its time as the standby blocked the promotion of a standby attached since](bug-restored-as-standby-disowns-standby.md)
- [Restored disks from a time when the lag limit was lifted served clients without the standby's check](bug-restored-disk-skips-check.md)
- [A restored reconciliation log kept two entries for one transaction](bug-restored-entries-never-joined.md)
- [After a restore, `reconcile apply` applied a key's older entry last](bug-restored-entry-applied-last.md)
- [A restored or reinitialized first node did not wait for the nodes that had joined later, and served old data](bug-restored-node-ignores-added-nodes.md)
- [A restored node did not wait for nodes that had been removed and added again, and served old data](bug-restored-node-ignores-readded-nodes.md)
- [A primary restored from before `standby attach` disowned the current standby, which then refused its promotion](bug-restored-primary-disowns-standby.md)
- [After one shard's rollback across a timeline, `reconcile apply` applied a key's entries in reverse order](bug-restored-shard-reverses-entries.md)
- [One node that kept running made nodes with restored disks serve half a transaction and acknowledge writes](bug-restored-shard-serves-through-peer.md)
- [A shard on restored disks left a partial transaction if no standby could answer](bug-restored-shard-splits-without-standby.md)
- [Disk copies of different ages left a partial transaction, and reads missed commits](bug-restored-site-splits.md)
- [Connections kept their role after their certificate had expired or its authority was retired](bug-retired-certificate-keeps-connections.md)
- [While `ca.crt` was invalid, a retired node key opened new peer connections](bug-retired-node-key-while-ca-invalid.md)
- [After a node named by `rejoin --lost` had returned, a transaction stayed two incomplete entries](bug-returned-node-splits-entry.md)
- [A disk that is reverted in place, while every node that remembers its newer state is down, loses acknowledged commits](bug-reverted-disk-loses-commit.md)
- [Idle streams of a revoked token stayed open, and locked out all clients and administrators](bug-revoked-token-keeps-call-slots.md)
- [A revoked token could still run requests on calls that it had opened earlier](bug-revoked-token-open-calls.md)
- [A rollback after an unfinished fork export dropped a lost commit](bug-rollback-drops-commit-above-fork.md)
- [Keeping a primary that was restored from an earlier timeline dropped pending reconciliation entries](bug-rollback-drops-pending-entries.md)
- [A rollback exported rows although the commit archive had the whole transactions](bug-rollback-ignores-commit-archive.md)
- [A rollback of the primary's disks brought the keys and values of purged entries back](bug-rollback-revives-purged-entry.md)
- [A rolled-back control group could commit no state, not even its own fence, once another node had a newer one](bug-rolled-back-control-group.md)
- [The drill `rolling-restart` opened its health watch on a connection whose certificate it had just retired](bug-rolling-restart-drill-watches-retired-connection.md)
- [Commits stay in doubt while a shard's majority waits for a large row diff](bug-row-diff-blocks-resolution.md)
- [A row diff within a site started over after each silence of 10 s](bug-row-diff-restarts-after-pause.md)
- [An export with a gap added rows for transactions that it had exported whole](bug-rows-repeat-exported-commits.md)
- [An imported or written row with a reserved prefix was taken for an unfinished restore](bug-rows-taken-for-jobs.md)
- [An S3 location with `;` in a parameter selected the AWS endpoint](bug-s3-location-ignores-endpoint.md)
- [A rolled-back second majority aborted an acknowledged commit of the majority that was kept](bug-second-majority-aborts-commit.md)
- [Only 16 MiB of a given-up majority's commits were exported](bug-second-majority-export-limit.md)
- [A rolled-back majority can fail to start its export](bug-second-majority-export-never-starts.md)
- [A second `node recover` soon after the first left the site down](bug-second-recover-is-ignored.md)
- [A second restore from one copy does not expire the transaction IDs from between the restores](bug-second-restore-repeats-commit.md)
- [After a rollback of the control group, acknowledged commits were invisible to later transactions](bug-sequencer-behind-shard.md)
- [After both sites had been promoted, the abandoned timeline's entries were ordered after later commits](bug-sibling-entry-applied-last.md)
- [The sites gave one commit different times, so adjacent `watch` windows skipped or repeated commits](bug-sites-date-commits-differently.md)
- [With one of two name servers down, neither the Go client nor the commands could connect](bug-slow-dns-blocks-clients.md)
- [With one of two name servers down, a restarted standby did not reconnect, and all writes stopped](bug-slow-dns-blocks-peer-dials.md)
- [After one connection reset, a large lost transaction never reached the reconciliation log](bug-slow-lost-batch-never-merged.md)
- [One primary node with a slow clock backdated every commit, so `undo` deleted later rows](bug-slow-node-clock-shifts-commit-times.md)
- [A slow client that never stopped reading lost its `Batch` stream and the outcomes of its commits](bug-slow-reader-loses-commit-outcomes.md)
- [A `Batch` stream was closed while its client was within the minimum transfer rate](bug-slow-reader-of-large-response.md)
- [A slow `Update` that read more than 16 changing rows or ranges starved](bug-slow-update-of-many-keys-starves.md)
- [The Go client could never write a large value over a slow or distant link](bug-slow-uplink-never-commits.md)
- [One slow upload blocked other callers' chunked HTTP requests, and all large requests behind those](bug-slow-upload-blocks-json-commits.md)
- [One slow upload blocked all other requests above 16 KiB, without `THROTTLED`](bug-slow-upload-blocks-large-requests.md)
- [A small gRPC message had no arrival timeout](bug-small-request-no-timeout.md)
- [A pinned snapshot was reported as expired while its last holder restarted](bug-snapshot-expired-during-restart.md)
- [A node that was cut off for one TTL ended a live client's snapshot](bug-snapshot-expires-on-cut-off-node.md)
- [One dead node ended a live client's snapshot if its TTL was under 17 s](bug-snapshot-expires-while-node-down.md)
- [A snapshot stayed pinned after a switchover, and `Close` succeeded without releasing it](bug-snapshot-outlives-switchover.md)
- [Concurrent scans of a pinned snapshot took a node to six times its memory budget](bug-snapshot-reads-exceed-memory.md)
- [The rolled-back majority of a split shard answers clients](bug-split-shard-answers.md)
- [An old primary that had not heard of a promotion served stale reads without a time limit](bug-stale-reads-on-old-primary.md)
- [One stalled S3 listing stopped a continuous backup's bases and retention](bug-stalled-listing-stops-bases.md)
- [A paused `restore` overwrote acknowledged commits after a repeated `restore` had finished](bug-stalled-restore-overwrites-live-data.md)
- [An `Update` that stalled for over 30 s, or a `Put` just after a pause of the application, returned `ErrOutcomeUnknown` on a healthy cluster](bug-stalled-update-outcome-unknown.md)
- [A standby that had lost confirmed commits with its disks was promoted, and the old primary exported them only as rows](bug-standby-disk-loss-exports-rows.md)
- [A standby that had lost a shard's majority could not be promoted once the primary was gone](bug-standby-minority-blocks-promotion.md)
- [`WaitForStandby` could return an older read point than the client had already seen](bug-standby-read-point-regression.md)
- [After a rollback of both sites, a running client's standby reads waited until their timeout](bug-standby-reads-wait-after-rollback.md)
- [`status` advised commands that were refused, had already run or would lose commits](bug-status-advises-wrong-commands.md)
- [`status --check` failed on a healthy site while a leadership moved](bug-status-check-fails-during-leadership-transfer.md)
- [A cut-off or removed node reported its own view as its site's state](bug-status-of-cut-off-node.md)
- [`status` did not report nodes that disagreed on `rereplication_delay` or `refill_rate`](bug-status-omits-differing-settings.md)
- [`status --check` succeeded while a new standby had no data](bug-status-passes-without-standby-copy.md)
- [The status showed faults as healthy, and unknown values as zero](bug-status-shows-faults-as-healthy.md)
- [`status --endpoints` took 4 s if one endpoint and the other site were silent](bug-status-takes-four-seconds.md)
- [A `Submit` retry overwrote the keys of a prebuilt `OneShot`, and committed to keys that nobody wrote](bug-submit-assigned-oneshot.md)
- [`OneShot.Reset` in a `Submit` handler corrupted the read set, so acknowledged updates were lost](bug-submit-reset.md)
- [A superseded primary answered a final `HISTORY_DIVERGED` to a valid token, and a consumer with a short timeout never got a true one](bug-superseded-primary-refuses-valid-token.md)
- [A rolled-back primary that was superseded lost its fence when an intact node returned, and could never rejoin](bug-superseded-site-unfences.md)
- [`node remove` after `standby suspend` asks for `--force` while a reconciliation entry is pending](bug-suspended-removal-asks-for-force.md)
- [A promotion reported a loss window that was too short after `standby suspend`, restored disks or a second promotion](bug-suspension-outside-loss-window.md)
- [A switchover that directly followed another exited with 0 and exchanged nothing](bug-switch-back-false-success.md)
- [After restored disks and a switchover, the feed accepted a token of the lost history](bug-switchover-accepts-token-of-lost-history.md)
- [After a switchover, the replica with the last copy of an acknowledged commit was deleted without an export](bug-switchover-deletes-diverged-replica.md)
- [A plain switchover ended a promoted site's wait for replicas](bug-switchover-ends-replica-wait.md)
- [A resent procedure request ran a second time once a later procedure had replaced the first](bug-switchover-runs-twice.md)
- [With 64 shards on six nodes, three cut links can stop all writes](bug-three-cut-links-with-64-shards.md)
- [Three cut links made all voters of a shard withdraw, which could stop all writes](bug-three-cut-links.md)
- [`restore --to timestamp:N` of a lost commit that was never logged loaded another history](bug-timestamp-of-unlogged-commit.md)
- [`RequireValue` failed although the row had that value](bug-true-condition-fails.md)
- [The continuous backup did not replace a newest base with a truncated file](bug-truncated-base-not-replaced.md)
- [If a site had abandoned two timelines, the entries of the first named the second](bug-twice-promoted-entry-timeline.md)
- [Two callers with the role `read` took all feeds, and stopped an administrator's continuous backup](bug-two-readers-take-backup-feeds.md)
- [A site with two replicas did not move them apart when it got failure domains](bug-two-replicas-ignore-new-domains.md)
- [Entries that were restored from two successive deployments were applied in the order of their timestamps](bug-two-restores-reorder.md)
- [`node recover` turned a primary into a second standby, and `status --check` passed without any primary](bug-two-standbys-pass-status-check.md)
- [`plimsoll txn` dropped an argument's statements after a comment line](bug-txn-comment-drops-statements.md)
- [In `txn`, `if-version KEY 0` held for an existing key that the script had written](bug-txn-if-version-after-own-write.md)
- [`plimsoll txn` replaced quoted bytes that are not UTF-8, so distinct keys overwrote each other](bug-txn-quoted-bytes.md)
- [`txn` kept only the last of two equal bounds](bug-txn-repeated-bound.md)
- [A diverged replica was deleted with acknowledged commits that it had synced but not applied](bug-unapplied-tail-not-exported.md)
- [After a node named by `rejoin --lost` had returned, `reconcile apply` applied the last commits first](bug-undecided-entry-applied-first.md)
- [After a disk rollback whose change history had expired, `undo` wrote a row of the lost history](bug-undo-after-expired-rollback.md)
- [`undo` skipped a row because of a commit on an abandoned timeline](bug-undo-counts-abandoned-timeline.md)
- [`undo --prefix ""` reverted every key](bug-undo-empty-prefix.md)
- [`undo` failed if the backup's `--segment-interval` exceeded 30 s](bug-undo-fails-with-long-segment-interval.md)
- [`undo` restored a row that had been written and deleted again during the undo, or in a gap of the log](bug-undo-revives-deleted-row.md)
- [After restored disks and a promotion, `undo` wrote a row of the lost history](bug-undo-revives-row-lost-below-fork.md)
- [After a promotion had lost an undo, repeating it skipped every row and succeeded](bug-undo-trusts-lost-commits.md)
- [After a rollback of a majority, a running node that heard only one of its nodes shipped half of a transaction](bug-unheard-rollback-splits-standby.md)
- [An apply with an unknown outcome was reported as refused](bug-unknown-apply-reported-as-refusal.md)
- [After its volume was unmounted for 5 s, a continuous backup reported times as restorable that were not](bug-unmounted-volume-leaves-log-hole.md)
- [Small responses that clients did not read were outside the memory budget](bug-unread-responses-exceed-memory.md)
- [A partition just after `node recover` let a minority use an unused order](bug-unused-recovery-order-splits-group.md)
- [Compressed client batches were neither verified nor checksummed](bug-unverified-batch-compression.md)
- [A base that 148423d had left unfinished was reported as damage](bug-upgrade-leaves-damaged-archive.md)
- [`verify` reported two primaries on different timelines as equal](bug-verify-across-timelines.md)
- [A voter whose log had diverged under an equal term refused every row diff, and was never rebuilt](bug-voter-diverged-under-equal-term.md)
- [`WaitForStandby` did not report a lost commit until the old primary had rejoined](bug-wait-for-standby-after-promotion.md)
- [A large `Put` that waited for request memory blocked its whole connection](bug-waiting-put-blocks-connection.md)
- [Appending to a key from `Client.Watch` overwrote the mutation's value](bug-watch-append.md)
- [`Watch` returned a final error although the other site had the position](bug-watch-final-after-one-refusal.md)
- [`watch --snapshot` printed rows from after its `--until`](bug-watch-snapshot-ignores-until.md)
- [After a short outage, a `Watch` with `StreamCount` never resumed beside other feeds](bug-watch-streams-stay-throttled.md)
- [`watch --resume` skipped the second of two requests with one ID](bug-watch-token-skips-transaction.md)
