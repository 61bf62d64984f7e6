# Bugs

Each file says who found the bug, how it showed, its cause, its fix and its test. [Their cost to the main job](../cost-of-version-3.md) was measured together.
The open bugs are the [known issues](../../docs/reference/known-issues.md).

- [`import` skipped rows that resembled a header or a title](import-skips-rows-as-headers.md)
- [An `import` whose start a failover had lost promised to resume](job-start-lost-in-failover.md)
- [A primary that was initialized from a backup again could not rejoin](seeded-primary-cannot-rejoin.md)
- [A switchover to a site with fast clocks expired rows early](fast-standby-clocks-expire-rows.md)
- [`policy set` reported a plain error for a change that was in effect](policy-error-hides-change.md)
- [A new clock sample could count as old](new-sample-becomes-horizon.md)
- [Nothing expired after `site detach`](detached-site-never-expires.md)
- [A resumed `import` reverted later writes](resumed-job-reverts-later-writes.md)
- [A restart without `--retention` pruned a five-year backup to a week](restart-shortens-retention.md)
- [`undo --prefix` reverted parts of transactions without a word](undo-splits-transactions.md)
- [A standby answered with arbitrarily old rows](standby-serves-old-rows.md)
- [A feed missed the commits between the call and its first iteration](feed-starts-at-first-iteration.md)
- [`promote --force` fenced a healthy primary, and then no site accepted writes](promotion-ends-all-writes.md)
- [A repeated request learned of a durable commit that a failover then lost](repeat-reveals-unconfirmed-commit.md)
- [`policy list` stopped a node during a rolling upgrade](catalog-read-stops-old-node.md)
- [A durability policy broke the transactions of readers](reader-cannot-wait-for-standby.md)
- [A policy on a prefix with a hash tag reached only one shard's leader](tagged-policy-reaches-one-leader.md)
- [Repeated flags and ambiguous units were misread without a word](misread-flags-and-units.md)
- [A failed commit named a true condition instead of its exceeded bound](true-condition-reported-as-failed.md)
- [An intact disk was taken for a reverted one after a crash just after its start](intact-disk-reverted-after-second-crash.md) (open)
- [Beside a dead node, a rebuilt node stays untrusted, so moving one directory stops a single site](rebuilt-node-stays-untrusted.md) (open)
- [After `node recover`, a clean restart of the survivor stops the site](recovered-survivor-cannot-restart.md) (open)
- [A promotion just after a primary's fence for lost history asked for the override](undrained-fence-demands-override.md)
- [A shard that moves back to its evacuated node deletes a pinned snapshot](move-back-deletes-snapshot.md) (open)
- [A promotion trusted a fence that had ended](opposite-promotions-report-empty-loss-window.md)
- [The restored sole voter of a standby's control group lost a confirmed cut, and kept its vote](restored-sole-voter-loses-cut.md)
- [After `node recover`, a primary's restored sole voter passed the check of its learners](restored-sole-voter-passes-peer-check.md)
- [A copy of a single site served beside its original](single-site-copy-serves-beside-original.md)
- [A standby's leader that regains its majority reports a loss window without an end](resumed-leader-opens-loss-window.md)
- [A restart just after a move ended a pinned snapshot](moved-replica-drops-snapshot.md)
- [An evacuated standby node deleted a pinned snapshot when it returned](returned-node-deletes-snapshot.md)
- [Copies from the middle of a move of the control group served beside their originals](copies-during-control-move-serve-beside-originals.md)
- [The promotion of a standby that had just lost a disk failed after 30 s instead of being refused](damaged-standby-promotion-times-out.md)
- [A `node remove` that fails after its suspension leaves the lag limit lifted](failed-removal-lifts-lag-limit.md) (open)
- [The setup of two handover scenarios could miss the handover](handover-scenarios-race.md)
- [A promotion's loss window started in 1969](loss-window-starts-in-1969.md)
- [A refused `node remove` lifted the lag limit if it named only some of the dead nodes](partial-removal-lifts-lag-limit.md)
- [Two opposite promotions over a working link fenced both sites](promotion-during-other-promotion-fences-both.md)
- [A primary with one restored control node of three needs the override](silent-control-node-counts-as-restored.md) (open)
- [The simulator forgot a standby's lost disks before the primary had admitted it](simulator-forgets-lost-disks-before-admission.md)
- [The simulator reported two quorums after a standby's majority returned to a backup](simulator-rejects-returned-standby-history.md)
- [A simulator script needed a control leader during an election](simulator-setup-fails-during-election.md)
- [A promotion just after the standby's start failed with "was down before it had taken over"](starting-voter-fails-promotion.md)
- [One standby node in a fast crash loop stops all writes](restarting-standby-node-stops-writes.md)
- [Commits that only checked conditions filled a disk that was below `min_free_disk`](condition-only-commits-fill-disk.md)
- [A bulk delete below `min_free_disk` fills the disk](bulk-delete-fills-disk.md)
- [A short silence on a slow link left the outcomes of Java's queued commits unknown](java-abandons-queued-commits.md)
- [A `node remove` that lacked the override left the lag limit lifted](removal-without-override-lifts-lag-limit.md)
- [Two feeds dated a commit microseconds apart](feeds-date-commit-differently.md)
- [A feed expired before it had asked every node of the other site, or waited for that site without a stall](feed-skips-remote-nodes.md)
- [Slow Java callbacks take one thread each](java-callback-threads-unbounded.md)
- [A feed reported an expired history without having asked the other site](feed-expires-before-asking-other-site.md)
- [A node that had missed the fence reported a lost commit through `Resolve`](paused-node-resolves-lost-commit.md)
- [`restore --dry-run` reported damage while the backup completed or removed a base](dry-run-reports-changing-base-as-damage.md)
- [A promotion beside a restored primary sometimes asked for the override after its claim](promotion-judges-its-own-claim.md)
- [One restarted node took a leadership back, and kept an outage log from starting](unchecked-leader-blocks-outage-log.md)
- [Copies of a control majority that shared no shard served beside their originals](control-copies-serve-beside-originals.md)
- [An empty disk counted as the needed node of a restored standby](empty-disk-proves-succession.md)
- [A dead node of a one-replica standby keeps a restored primary down](dead-standby-node-blocks-restored-primary.md) (open)
- [A promotion during the site's own handover fenced both sites](promotion-during-handover-fences-both.md)
- [A restored primary served beside the machines that it was copied from](restored-primary-serves-beside-originals.md)
- [Two restored disks of a five-node standby stop the primary](restored-standby-minority-stops-primary.md) (open)
- [A restore of both sites left both down if the primary's copy was the older one](older-primary-copy-stops-both-sites.md)
- [A restart of the primary beside a disconnected standby node stopped all writes](restart-beside-running-standby-node.md)
- [A second fork beside a dead standby node stopped all writes](second-fork-stops-writes.md)
- [An unforced removal ended the cut by re-forming the control group](control-recovery-ends-cut.md)
- [A stalled data path between the sites stopped all writes](data-stall-between-sites.md)
- [A returning standby node without disk space stopped all writes](returned-node-without-space-stops-writes.md)
- [Clients' connections outlived the node's own certificate](expired-node-certificate-keeps-clients.md)
- [A gateway read from a shard's rolled-back former majority](gateway-follows-second-majority.md)
- [`undo` accepted a window that ended at a lost commit](undo-accepts-unlogged-lost-commits.md)
- [One damaged segment made every earlier window impossible to undo](undo-fails-behind-damaged-segment.md)
- [`node recover` named no way out when a shard's only replica had returned empty](recover-ignores-emptied-only-replica.md)
- [A leader whose voters had lost their disks led forever](leader-without-majority-looks-available.md)
- [`restore --to timestamp:N` succeeded without commit N of an abandoned timeline](restore-timestamp-of-abandoned-timeline.md)
- [`restore --to timestamp:N` succeeded without commit N once the period with it had expired](restore-timestamp-of-pruned-history.md) (open)
- [`restore --dry-run` passed although the oldest base had lost its manifest](dry-run-ignores-oldest-manifest.md)
- [A continuous backup reported a restorable time although its log did not continue its base](backup-keeps-base-without-log.md)
- [After a restore, the feed names the new timeline for the last kept commits](feed-relabels-kept-commits.md)
- [A paused node of a replaced primary answered at an earlier read point](paused-node-reads-lost-row.md)
- [A replaced primary acknowledged a repeat that joined a running commit](repeat-joins-commit-after-fence.md)
- [A standby served a lost `min_timestamp` just before a continuation](standby-confirms-lost-timestamp-before-continuation.md)
- [A promotion during a handover left the primary fenced without a deadline](promotion-during-handover-keeps-fence.md)
- [A replaced standby that hears of no replacement serves its frozen rows](isolated-replaced-standby-serves-reads.md)
- [An empty standby node granted leases for its predecessor](empty-node-beside-copy-grants-leases.md)
- [A copy from before a switchover revived a replaced primary](former-primary-copy-revives-primary.md)
- [A standby node behind a forwarded link blocked promotions](forwarded-standby-never-promotable.md)
- [Initialized and restored control groups inherited their site's vote](replaced-control-group-inherits-vote.md)
- [A restored primary passed its history check against an empty outage log](restored-primary-passes-check-against-empty-log.md)
- [A replica that returns during a second fork skips its outage logs](second-fork-drops-outage-logs.md)
- [A standby that was low on disk space stopped puts in spite of `auto_suspend_delay`](standby-low-disk-defeats-auto-suspension.md)
- [A suspension ended while the standby's lack of disk space still refused puts](standby-low-disk-ends-suspension.md)
- [After `node recover`, an acknowledged commit has an entry with an unknown outcome](acceptance-drops-undecided-entry.md)
- [After a pause of the primary, a feed that started at a time dated a commit seconds later, and repeated it](adjacent-windows-repeat-commit.md)
- [Floods of ordinary requests exceeded the memory budget, or stopped another caller](any-request-exceeds-memory.md)
- [Refusals after the authentication had no audit record](audit-omits-refusals.md)
- [`backup` failed on a slow link on which cf0baf1d succeeded](backup-fails-on-slow-link.md)
- [The byte rate counted memory, and missed the keys of range deletes](byte-limit-overcharges-ranges.md)
- [A handover offer outlasted its own site's promotion](claim-leaves-handover-offer.md)
- [A slow one-shot transaction expired in Java and Python, and with a range delete in Go too](client-one-shot-expires.md)
- [The Java and Python clients refused addresses and keys that nodes accept](client-refuses-valid-address.md)
- [Python and Java updates that scanned starved beside faster writers](client-scans-starve.md)
- [Compressed batches exceeded the memory budget](compressed-batches-exceed-memory.md)
- [One node's link decided whether its site reached the witness](control-leader-cut-off-from-witness.md)
- [Two control voters handed the leadership back and forth](control-leadership-alternates.md)
- [A cut link between two nodes blocked the restart of one](cut-link-blocks-restart.md)
- [A damaged table or a failed sync stops the whole node](damaged-table-stops-node.md)
- [In a single site of three, one dead node blocked the restart of another](dead-node-blocks-restart.md)
- [A dead node kept automatic suspension off after a change of the witness](dead-node-disables-auto-suspension.md)
- [A paused leader of a replaced primary acknowledged a repeated commit](deposed-leader-repeats-vote.md)
- [A standby node that returned empty stopped all writes](empty-node-gets-no-outage-log.md)
- [Empty replacements of a standby's majority revived a replaced primary](empty-standby-majority-revives-primary.md)
- [An evacuation ignored `refill_rate`](evacuation-ignores-refill-rate.md)
- [Failed syncs rotated the audit history away](failed-appends-rotate-audit-log.md)
- [A new feed skipped commits while its site started, and `watch` beside a silent site](feed-without-epoch-skips-commits.md)
- [A replaced primary acknowledged a commit that reached it twice](fenced-shard-repeats-vote.md)
- [After a site's first start, a majority waited for the dead first leader](first-start-waits-for-leader.md)
- [Three flapping links stopped all writes](flapping-links-stop-writes.md)
- [A standby shard never got a leader after a restore of all disks](founder-repeats-formation-term.md)
- [A full disk ended the witness](full-disk-ends-witness.md)
- [`status` blamed the observers for a start on a full disk](full-disk-start-blames-observers.md)
- [One full node prevented the rebuild of a dead node's replicas](full-node-blocks-rebuild.md)
- [Deletes could not free a full standby disk](full-standby-refuses-deletes.md)
- [Each spelling of a token kept a session](header-variants-exceed-memory.md)
- [Beside idle shards, the sites dated a commit microseconds apart](idle-shard-changes-commit-times.md)
- [`import` accepted some null and repeated fields](import-accepts-null-and-repeated-fields.md)
- [Initialized machines voted for their site, which made two primaries or lost a confirmed commit](initialized-machines-vote-for-site.md)
- [An interrupted `init --node` left a directory that blocked the first start](interrupted-init-blocks-first-start.md)
- [Java futures never completed if their callbacks blocked](java-async-callbacks-deadlock.md)
- [A closed Java client kept its feeds open](java-close-keeps-feeds.md)
- [An interrupted Java thread did not release its snapshot](java-interrupt-leaks-snapshots.md)
- [A Java client with a short timeout could not open beside one silent node](java-open-fails-beside-silent-node.md)
- [A Java client's standby reads waited for good after a revert of both sites](java-standby-reads-wait-after-rollback.md)
- [A large read never finished behind a router with a deep queue](large-read-fails-behind-router-queue.md)
- [One caller's large commits got another caller's commits of 20 kB refused](large-writer-stops-medium-commits.md)
- [Late heartbeats and reports renewed the history lease without a bound](late-heartbeats-renew-history-lease.md)
- [Calls that waited for a lock or a shard blocked their caller's other reads](lock-waiters-block-reads.md)
- [A merged lock range covered only the first write prefix](merged-lock-covers-one-prefix.md)
- [A feed that started during an outage skipped the commits that followed a restore](new-feed-skips-commits-after-restore.md)
- [A new feed on a suspended standby started arbitrarily far in the past](new-standby-feed-replays-old-commits.md)
- [`node add` stopped the cut, and writes were refused](node-add-holds-cut.md)
- [A standby node that died at the start of a timeline stopped all writes](node-death-at-new-timeline-stops-writes.md)
- [A node that had missed two switchovers distrusted its intact disk](node-misses-two-switchovers.md)
- [An obsolete refill exhausted a standby node's memory](obsolete-refill-exceeds-memory.md)
- [A one-way cut after a handover offer left no primary](one-way-cut-at-handover.md)
- [Ordinary input files were refused with an error that named no cause](ordinary-input-files-refused.md)
- [A client's unread responses failed the operator's commands](paused-client-fails-admin-commands.md)
- [The previous release's `standby suspend` relayed the vote of any standby](previous-command-relays-vote.md)
- [A restart of the primary kept outage logs from starting](primary-restart-blocks-outage-log.md)
- [A Python update that conflicted until its timeout raised `UnavailableError`](python-conflict-reported-as-unavailable.md)
- [A Python feed raised `ValueError` after a switchover](python-feed-raises-value-error.md)
- [The child of a Python process that had closed its client crashed](python-fork-after-close.md)
- [The Python client kept sending a third of its requests to an isolated node](python-keeps-using-isolated-node.md)
- [A Python call with a timeout of 10^10 s never returned](python-long-timeout-hangs.md)
- [Python's large requests failed after the certificate authority was replaced](python-upload-keeps-old-authority.md)
- [Many small one-shots expired on a slow link in Java and Python](queued-one-shots-expire.md)
- [Another caller's requests got a large range delete refused](range-delete-ignores-fair-share.md)
- [A lost range delete did not cover an insert that only the standby had](range-delete-misses-other-history.md)
- [A range delete within its limits timed out through a follower](range-delete-times-out.md)
- [Held locks and the copies of a read for each shard were in no budget](range-locks-exceed-memory.md)
- [A byte rate failed `backup`, `export` and `import`](rate-limit-fails-backup.md)
- [A feed, a standby read and `WaitForStandby` accepted a read point that a restore had lost](read-point-survives-restore.md)
- [`node recover` needed no witness once empty machines answered for the cut-off nodes](recover-beside-empty-replacements.md)
- [A refused command left a proposal behind](refused-command-leaves-proposal.md)
- [Under load, a rejoin repeated its refills without end](rejoin-refills-forever.md)
- [`cert renew` kept the witness's previous host](renew-keeps-old-witness-host.md)
- [At the lowest byte rates, an export never finished](renewals-outrun-byte-rate.md)
- [A repeated commit was acknowledged beyond the lag limit](repeat-acknowledged-beyond-lag-limit.md)
- [A replaced standby that kept running blocked automatic failover](replaced-site-blocks-auto-failover.md)
- [After a rolling restart behind a cut link, the primary refused writes far below the lag limit](restarted-primary-refuses-writes.md)
- [A primary with a restored majority served before the standby had checked it](restored-majority-serves-unchecked.md)
- [A returned standby node never caught up](returned-node-never-catches-up.md)
- [One caller's scans excluded another caller's scans and range deletes](scan-flood-excludes-other-caller.md)
- [A second clean restart of the witness stopped a primary without a standby](second-witness-restart-stops-primary.md)
- [A lower replica count kept dead replicas in place of live ones](shrink-keeps-dead-replicas.md)
- [A whole site that restarted behind a cut link elected no leader](site-restarts-behind-cut-link.md)
- [A slow follower filled the disks of the healthy nodes](slow-follower-fills-peers-disks.md)
- [The Java and Python clients never finished a large transfer on a slow link](slow-link-counts-as-silence.md)
- [A node or connection with little bandwidth kept transactions in doubt](slow-node-blocks-resolution.md)
- [Several callers take a node beyond a memory budget of 512 MiB](small-budget-exceeded-by-several-callers.md)
- [A small range delete was paced like a large commit](small-range-delete-is-paced.md)
- [A split vote disarmed automatic failover](split-vote-disarms-failover.md)
- [One slow write moved all leaderships, although every commit needed that disk](stall-moves-all-leaderships.md)
- [A node with a stalled disk grew until it ran out of memory](stalled-disk-exhausts-memory.md)
- [Commands that reached a node with a stalled disk never ended](stalled-disk-hangs-commands.md)
- [Standby reads of all three clients went back in time after a restore](standby-read-goes-back-after-restore.md)
- [`status --check` passed on the report of a witness process that had ended](status-check-passes-before-enrollment.md)
- [The status page showed false figures, and contradictory or misordered findings](status-page-misleads-in-outages.md)
- [Idle streams kept their metadata outside any budget](stream-metadata-exceeds-memory.md)
- [The loss of a site during its takeover left the other one fenced](switchover-target-lost-after-claim.md)
- [A hidden second name of a key or an export survived a power failure](temporary-link-survives.md)
- [Three failed links of nine between the sites stopped all writes](three-cross-site-links-stop-writes.md)
- [A token file with a byte order mark was refused with a wrong cause](token-file-with-bom.md)
- [A standby without a vote served reads at an explicit timestamp](unadmitted-standby-serves-reads.md)
- [An unconfirmed feed stopped silently while the standby was down](unconfirmed-feed-waits-for-standby.md)
- [`undo` ran out of memory on large rows](undo-exceeds-memory.md)
- [Responses of `Admin` were in no budget](unread-lookups-exceed-memory.md)
- [A continuous backup that was never scraped raised no alert](unscraped-backup-raises-no-alert.md)
- [`watch --snapshot` was denied to a token with a prefix](watch-snapshot-denies-prefix.md)
- [`watch --standby --snapshot` failed beside a dead standby node](watch-snapshot-lacks-fallback.md)
- [A node that was wiped during its own move, beside a restored one, stopped the site](wiped-learner-stops-site.md)
- [An empty replacement of the old primary ended the lease wait](empty-primary-ends-lease-wait.md)
- [Open clients ignored the only standby after the primary was initialized again](initialized-primary-hides-standby.md)
- [A standby that was never attached voted for a suspension](unattached-standby-votes-for-suspension.md)
- [A standby without a vote confirmed a commit that a promotion had lost](voteless-standby-confirms-lost-commit.md)
- [A late finalization left a shard without a formation](late-finalization-deletes-current-replica.md)
- [A removal without outage logs ended the cut](removal-without-outage-logs-ends-cut.md)
- [The dry run of `node recover` omitted the shards and their rollback](dry-run-omits-rollback.md)
- [An initialized primary voted after a suspension that the standby had not seen](initialized-primary-votes-after-unseen-suspension.md)
- [A lost range delete did not cover an older lost insert](lost-range-delete-forgets-range.md)
- [A client that had never reached the primary read a replaced standby](new-client-reads-replaced-standby.md)
- [A site with new disks voted in place of one that was only cut off](new-instance-votes-two-primaries.md)
- [`reconcile apply` trusted range tombstones that a primary at version 4 had not written](old-site-skips-range-tombstones.md)
- [The old primary contradicted `permanent` during the lease wait](permanent-during-lease-wait.md)
- [A transaction that read an idle read-only key starved on its own rows](read-prefix-starves-own-write.md)
- [The abort records of four callers stopped every write](several-resolvers-stop-all-writes.md)
- [A caller with a byte rate could not resolve the commits of a paused node](throttled-resolve-loses-outcomes.md)
- [Two callers on slow links stopped everyone's large reads](two-slow-readers-stop-other-reads.md)
- [Read points of an abandoned timeline never expired](abandoned-timeline-never-expires.md)
- [One caller's abort records stopped every write](abort-records-stop-all-writes.md)
- [Behind an HTTP cache, a written key stayed absent](absent-key-is-cacheable.md)
- [Advice led to reviving a replaced primary, or deposing the serving one](advice-deposes-current-primary.md)
- [A stalled `apply --all` continued on a later timeline](apply-continues-on-later-timeline.md)
- [`reconcile apply` ended when the control group had no leader](apply-ends-during-election.md)
- [`reconcile apply` inserted lost rows behind a running delete job](apply-inserts-behind-delete-job.md)
- [`apply --all` inserted a lost row into a deleted range](apply-inserts-into-deleted-range.md)
- [`apply --all` overwrote a client's `Add` that shared the timestamp of an earlier apply](apply-overwrites-concurrent-add.md)
- [A backup of a freshly detached site lacked most reconciliation entries](backup-omits-unmerged-entries.md)
- [One dead standby node kept a continuous backup from its first base](base-waits-for-dead-standby-node.md)
- [The Python and Java clients hid a commit, or reported one that never ran](client-hides-commit.md)
- [Clients chose a replaced primary on a sibling timeline](client-keeps-replaced-primary.md)
- [Clients read a standby that `standby attach` had replaced](client-reads-replaced-standby.md)
- [A damaged outage log counted as a catch-up](damaged-outage-log-stays-catching-up.md)
- [A delayed continuous backup reported that the clocks were set back](delayed-backup-reports-false-gap.md)
- [After `site detach`, entries lost their order and their tombstones](detach-forgets-history.md)
- [`site detach` retracted confirmed commits with only a warning](detach-retracts-confirmed-commits.md)
- [A site that awaited replicas listed whole transactions twice, as incomplete](detached-survivor-exports-twice.md)
- [A dismissal by transaction IDs could not be repeated](dismissal-by-transaction-id-not-repeatable.md)
- [A diverged replica's export omitted deletions, or all of its tables](diverged-export-omits-changes.md)
- [A dry run applied entries on a node that had been rolled back](dry-run-applies-after-rollback.md)
- [`apply --dry-run` ignored the bounds of `Add`s after the first page](dry-run-misses-bounds.md)
- [An evacuated replica competed with its successor](evacuated-replica-outlives-its-successor.md)
- [After an unnoticed revert or a failback, `apply --all` mixed two histories](failback-before-merge-mixes-histories.md)
- [The standby took over although two of its nodes heard the primary](failover-beside-heard-primary.md)
- [A finalization disconnects the other site or the witness](finalization-disconnects-arbiters.md)
- [`upgrade finalize` ignores a lagging standby, and cannot name a site](finalize-checks.md)
- [Followers called the reconciliation log complete during a rejoin](follower-claims-complete-log.md)
- [A procedure request ran again after 16 later procedures](forgotten-request-runs-again.md)
- [`txn` and `put` hid a commit behind an error of stdout](full-stdout-hides-commit.md)
- [`WaitForStandby` succeeded at once after a retry that wrote nothing](idempotent-retry-skips-standby-wait.md)
- [A job succeeded after a failover had lost what it read](job-trusts-lost-read.md)
- [A low lag hid that the standby had not been promotable for hours](lag-hides-unpromotable-standby.md)
- [The log showed a live commit as dismissed and purged](live-commit-shown-as-dismissed.md)
- [A new feed skipped its first commits](new-feed-skips-commits.md)
- [A replaced primary reported an outcome as permanently unknown](old-primary-reports-permanent.md)
- [A failback reports a commit whose outcome was called permanently unknown](failback-contradicts-permanent.md)
- [One damaged file made every state of a continuous backup unrestorable](one-damaged-file-blocks-backup.md)
- [An outage log counted the bytes of a failed sync as durable](outage-log-trusts-failed-sync.md)
- [One team could abort another's transactions](predictable-transaction-ids.md)
- [`promote --force` succeeded on a replaced primary](promote-succeeds-on-replaced-primary.md)
- [A standby that was promoted during its replacement became a second primary](promotion-during-attach-two-primaries.md)
- [`Error.Fork` was zero after an ordinary promotion](promotion-reports-no-fork.md)
- [A pruned base returned without its log after a power failure](pruned-base-returns-without-log.md)
- [A dismissed and purged transaction got a second, pending entry](purged-entry-pending-again.md)
- [A Python feed reported expired history that the primary had](python-feed-false-history-expired.md)
- [A range delete was not read at the caller's read point](range-delete-ignores-read-point.md)
- [A granted `lock_ranges` request left one of its ranges unlocked](range-lock-leaves-range-uncovered.md)
- [A token that could only read a prefix stopped its writers](read-prefix-stops-writers.md)
- [After `node recover` beside a dead standby node, the primary stops](recover-beside-dead-standby-node.md)
- [`node recover` timed out beside a lost node that ran again](recover-omits-running-lost-node.md)
- [`node recover` made an aborted transaction live](recover-trusts-follower-tail.md)
- [A refill beside an outage log ended the cut](refill-beside-outage-log-ends-cut.md)
- [`node remove` took an outage log along](removal-takes-outage-log-along.md)
- [`apply --all` applied a transaction that its client had repeated under other keys](repeat-under-other-keys.md)
- [`apply --all` applied a debit that its client had repeated on the condition that it was lost](conditional-repeat-applied-twice.md)
- [Read marks filled the memory and the disk](read-marks-escape-admission.md)
- [`apply --all` applied a debit whose conditional repeat a second failover had lost](lost-repeat-applied-twice.md)
- [A restarted export replaced the proof that its rows were redundant](restarted-export-keeps-add-rows.md)
- [`apply --all` applies a transaction whose repeat shares no key with it](blind-repeat-applied-twice.md)
- [`apply --all` mixed two histories that were merged before `upgrade finalize`](unfinalized-merge-mixes-histories.md)
- [The simulator rejected an unknown outcome of a vote that had waited for a lock](uncommitted-tail-measured-from-prepare.md)
- [A replaced primary acknowledged a repeated commit](replaced-primary-acknowledges-repeat.md)
- [`restore` accepted a deployment with pending entries of its own](restore-merges-reconciliation-logs.md)
- [After a restore, an entry counted as applied although its writes were gone](restore-keeps-applied-mark.md)
- [`restore --to` loaded commits from after its time](restore-passes-requested-time.md)
- [A second evacuation waited for the first node](second-evacuation-awaits-first-node.md)
- [`reconcile show` returned one transaction as two incomplete entries](show-lists-transaction-twice.md)
- [After a purge, `apply --all` applied a debit whose credit was dismissed](sorted-log-ignores-purged.md)
- [A promoted standby trusted tombstones that its primary had swept](stale-tombstone-state.md)
- [`--max-age` accepted an old standby state](standby-age-too-low.md)
- [A timeline started below its parent, and `apply --all` reversed a key's order](timeline-below-parent-reverses-entries.md)
- [The Go and Python clients sent a token without TLS, and Python trusted the system's authorities](token-without-tls.md)
- [A truncated last segment went unnoticed, and no later commit could be restored](truncated-segment-keeps-chain.md)
- [Two continuous backups could share a location on a server that ignores `If-None-Match`](two-backups-overwrite-each-other.md)
- [An entry that was dismissed under a lifted limit was applied after a failover](unconfirmed-dismissal-applied.md)
- [`undo` deleted rows from before its window](undo-reverts-commits-before-outage.md)
- [A primary at deployment version 3 serves beside the promoted standby](unfinalized-primary-serves-alone.md)
- [History that was only unreachable left a gap in a continuous backup](unreachable-history-leaves-backup-gap.md)
- [Unread responses stopped everyone's large reads](unread-responses-stop-other-reads.md)
- [A node that restarted during a link outage stopped the writes of its shards](restarted-node-holds-clients.md)
- [Slow workers split their votes in term after term](slow-voters-split-votes.md)
- [A diverged replica exported 16 MiB per minute to an idle shard](export-waits-for-idle-checkpoint.md)
- [Low disk space and a restart cost a shard the voter that it needed for a majority](low-space-discards-needed-voter.md)
- [A slow data connection between two nodes held the cut until all writes stopped](slow-data-link-holds-cut.md)
- [A rejoin of 384 shards catches up for 40 s after its last refill](backlog-share-slows-rejoin.md)
- [A primary on a copy from its time as the standby never fenced itself](copy-of-former-standby-never-fences.md)
- [A rejoin waited forever for the vote of a shard on a copy from its time as the standby](rejoin-waits-for-stale-shard.md)
- [A second detachment accepted writes with one replica](second-detach-drops-replica-count.md)
- [`promote` reported an empty loss window beside a restored primary node](restored-copy-from-before-switchover.md)
- [`site detach` of a rejoining sibling listed a live commit as lost](detach-exports-live-commit.md)
- [`site detach` continued from a replica on an abandoned timeline](detach-prefers-abandoned-timeline.md)
- [An `Update` that read under a read prefix failed after two conflicts](read-prefix-refuses-escalated-lock.md)
- [With a lag limit of 1 s, a standby's feed never got history from the primary](low-lag-limit-starves-standby-feed.md)
- [Six reports were false or silent](false-reports-and-leaks.md)
- [A merge that had filled the disk kept its deleted output open, so the disk stayed full](abandoned-merge-keeps-disk-full.md)
- [The snapshots of timed-out `OpenSnapshot` calls took all pins after a short link failure](abandoned-snapshots-block-backup.md)
- [A promoted site answered `aborted` to a request that the old primary committed](aborted-flag-for-lost-commit.md)
- [Several mutations of one key were checked as their sum, not in order](adds-out-of-order.md)
- [Callers without credentials exhausted a node's memory with unread HTTP/2 responses](anonymous-http2-memory.md)
- [`reconcile apply --all` applied conflicting commits of two histories](apply-all-mixes-two-histories.md)
- [After lost history, `reconcile apply --all` overwrote confirmed commits](apply-all-overwrites-after-lost-history.md)
- [With entries of two failovers on one key, `reconcile apply` took its own write for a client's](apply-conflicts-with-own-write.md)
- [`reconcile apply --all` stopped at an overloaded shard](apply-stops-at-overloaded-shard.md)
- [A fork below the checkpoint dropped pending reconciliation entries](archive-drops-pending-entries.md)
- [`standby attach` on restored disks did not expire earlier transaction IDs](attach-keeps-earlier-ids.md)
- [The role `read` could remove every administrative command from the output of `audit`](audit-records-hidden-by-reader.md)
- [The audit log reported a successful switchover as failed if its command was interrupted](audit-result-of-interrupted-procedure.md)
- [The continuous backup paired a standby's base with another history's log, and `restore` loaded a state that never existed](backup-base-of-other-history.md)
- [With a slow clock on the backup's machine, `restore --to` included later transactions and `undo` deleted later rows](backup-clock-shifts-restore-time.md)
- [The continuous backup followed a reinitialized deployment whose change history had expired, and pruned the old one](backup-follows-deployment-after-expiry.md)
- [After a disaster, the running continuous backup stored the empty replacement, and `restore` succeeded with no rows](backup-follows-recreated-deployment.md)
- [The continuous backup never took a base while the standby was far behind](backup-loops-on-stale-standby.md)
- [The continuous backup served its metrics on all interfaces without TLS or authentication](backup-metrics-open.md)
- [A continuous backup that restarted after the primary's clocks had jumped ahead claimed the whole period of the jump](backup-resumes-across-clock-jump.md)
- [After a promotion, the continuous backup stored nothing for 90 s while it searched for the fork](backup-stalls-in-fork-search.md)
- [The continuous backup and `watch` stayed on a replaced primary, and a restore silently lacked the new primary's commits](backup-stays-on-old-primary.md)
- [A backup of 540 MB to S3 failed after 120 s on a steady uplink of 30 Mbit/s](backup-upload-timeout.md)
- [A refused large message ended a `Batch` stream with `THROTTLED`, although its unanswered commits took effect](batch-status-denies-commits.md)
- [A node whose stderr was blocked looked healthy, and hung as soon as another node failed](blocked-log-pipe-hangs-node.md)
- [If both control leaders lost the other site, reads and writes stopped](both-control-leaders-lose-link.md)
- [A row diff within a site read both whole copies instead of the changed keys](catch-up-reads-all-rows.md)
- [`restore` reported an intact backup as damaged if S3 responses had no `Content-Length`](chunked-response-reads-empty.md)
- [Clients that wrote its keys starved the apply of a large entry](clients-starve-apply.md)
- [A step of one node's clock misdated commits, briefly or for as long as another node was down](clock-step-escapes-correction.md)
- [A node died of SIGPIPE once its log reader had gone, and the unit did not restart it](closed-log-pipe-kills-node.md)
- [An unread `Batch` stream that the node ended kept its large response outside the budget](closed-streams-exceed-memory.md)
- [With several hundred shards, `rejoin` never finished after a lifted lag limit](collector-starves-later-shards.md)
- [`promote --force` and `reconcile` waited 20 s for the host names of a lost site](commands-wait-for-lost-sites-names.md)
- [One commit with a large `RequireValue` loaded the values of all its other conditions](conditions-load-all-values.md)
- [A consumer that followed the feed from its own snapshot could hold rows that a promotion then lost](consumer-snapshot-has-lost-rows.md)
- [A standby node's crash during the installation of a refill left nothing to promote](crash-during-refill.md)
- [A revoked token stayed valid if the new `tokens.json` had been unreadable for a moment](credentials-file-not-reread.md)
- [One failed connection between the sites stopped all writes](cross-site-pair-stops-writes.md)
- [Lock owners that write each other's rows on two shards refuse each other until they time out](crossing-lock-owners-livelock.md)
- [With damaged archives on two replicas, the intact third never exported](damaged-archives-block-export.md)
- [One damaged file of the newest base blocked other states, and pruning deleted the only intact base](damaged-base-replaces-intact-one.md)
- [A follower that found its own table damaged during a row diff neither stopped nor caught up](damaged-follower-retries-diff.md)
- [One flipped bit in an old base's manifest blocked every restore, and the continuous backup](damaged-manifest-blocks-all-bases.md)
- [Deleting one damaged archive segment gave up all earlier segments](damaged-segment-drops-earlier-commits.md)
- [One damaged block on a leader blocked a replica's rebuild, and the leader kept running](damaged-source-blocks-rebuild.md)
- [Beside a dead node, a node that received no large packets kept the leaderships of healthy shards](dead-and-lossy-node-block-resolution.md)
- [A row diff whose target had died kept the source's replaced tables for 5 minutes](dead-diff-target-holds-tables.md)
- [A single site stayed unavailable after a given-up disk returned beside a wiped node](given-up-disk-beside-wiped-node.md)
- [`node add` waited without naming a node that did not run](progress-drops-step.md)
- [`node recover` left the site fenced if a survivor had died before its shard's first entry](recovery-from-empty-log.md)
- [After an upgrade, standby shards fetched and cancelled refills forever](refill-repeats-checkpoint.md)
- [SIGHUP ended services, and commands skipped their cleanup](signals-leave-state-behind.md)
- [A node bound the loopback address of its own host name](host-name-binds-loopback.md)
- [A leader change in a shard's first second refills the standby](early-leader-change-refills-standby.md)
- [A slow gRPC lock owner without `priority` starves beside others without one](default-priority-owner-starves.md)
- [Lock owners with the default `priority` starve a `GetForUpdate` writer](default-priority-starves-lock-owner.md)
- [A delayed report renewed the history lease after a rollback](delayed-report-renews-history-lease.md)
- [`delete --prefix` succeeded and deleted nothing, if an earlier one had been interrupted](delete-prefix-stale-cursor.md)
- [On a full node, deleting a few large rows among many small ones started no merge](deleted-large-rows-free-no-space.md)
- [Deleting rows on a full node started no compaction, so writes stayed refused](deletes-free-no-space.md)
- [A client that disconnected during a large commit leaked the node's request memory](disconnect-leaks-request-budget.md)
- [A second forced failover made a dismissed entry pending again, and `apply --all` applied it](dismissed-entry-applied.md)
- [A dismissed or applied transaction got a second entry after `node recover`, and `apply --all` wrote it](dismissed-undecided-entry-returns.md)
- [A diverged replica's cross-shard commit was exported as several incomplete entries](diverged-commit-splits-entry.md)
- [A replica with the last copy of acknowledged commits was deleted without an export](diverged-replica-exports-nothing.md)
- [The node that a rollback had spared answered from the lost history, and split an acknowledged transaction](diverged-replica-serves-reads.md)
- [`restore --dry-run` reported a damaged continuous backup as verified](dry-run-skips-older-files.md)
- [A node with an empty disk restarted its site alone, and evicted the intact nodes that had joined through `node add`](empty-node-evicts-added-nodes.md)
- [A standby whose first machine had been removed never refilled after a disk replacement](empty-standby-awaits-removed-node.md)
- [With one address in `--endpoints`, `status --check` and `audit` silently omitted other nodes](endpoints-hide-other-nodes.md)
- [After both sites had been promoted, an entry named a timeline that began after its commit](entry-names-later-timeline.md)
- [An entry took the fork of its last part, which could hide a client's write from `reconcile apply`](entry-takes-highest-fork.md)
- [After a stall, a reconciliation entry's `commit_time` was seconds before the request was sent](entry-time-precedes-request.md)
- [A retransmitted batch gave a lost commit a later time](retransmitted-batch-redates-commit.md)
- [An epoch that reached a leader after a later commit gave that commit a late `commit_time`](delayed-epoch-dates-commit-late.md)
- [An added node and one restored node counted as a restored majority, and the site refused clients](added-node-forms-restored-majority.md)
- [While the control group moved, a majority of its voters did not suffice for epochs](epochs-from-moving-control-group.md)
- [With one dead node, the exclusion of a flapping or stalled peer took a group's majority away](exclusion-removes-majority.md)
- [An expired recovery order let one replica replace a majority's commits](expired-order-overwrites-majority.md)
- [`export` wrote the rows of a job that had started at deployment version 1, and `import` refused the file](export-has-job-rows.md)
- [`export FILE` replaced a file that appeared while it ran](export-replaces-newer-file.md)
- [A failover at the start of a restore left rows without a job, so the restore could not be resumed](failover-loses-restore-job.md)
- [A cross-shard transaction with a stale read failed with `ErrConditionFailed`, which no serial order returns](failure-before-validation.md)
- [A cross-shard commit's failed condition named a key that no serial order names](failure-shows-half-transaction.md)
- [A fast clock on the backup's machine limited a base to 1 MiB/s per shard](fast-clock-throttles-base.md)
- [After a rollback and a forced promotion, the feed names a fork above a lost commit](feed-fork-hides-rollback.md)
- [The feed delivered two requests with one ID and timestamp as one transaction](feed-merges-reused-id.md)
- [After disks were reverted in place, the confirmed feed delivered a part of a transaction](feed-splits-transaction-after-rollback.md)
- [Promoting a fenced former primary reported a loss window that started after lost commits](fenced-promotion-window.md)
- [`upgrade finalize` succeeded before the standby had the version](finalize-misses-standby.md)
- [A primary that was finalized while fenced stayed fenced after a failed promotion](finalized-while-fenced-not-reinstated.md)
- [After a failed promotion, a sibling reported that the other site was being promoted](failed-promotion-hides-sibling.md)
- [A failover revived a finished import, and the next import of that file wrote nothing but succeeded](finished-job-returns-after-failover.md)
- [A standby with a complete first copy could not be promoted if the primary failed before announcing the end of that copy](first-copy-refuses-promotion.md)
- [`rejoin` failed if it ran just after the link returned, and `promote` if it ran during an election](first-promote-or-rejoin-refused.md)
- [While release 4d6bfe6 takes part, a started node ships on a history check from before its start](first-release-verdict.md)
- [With five replicas, two dead nodes stopped the whole primary site](five-replicas-two-failures.md)
- [A node that heard its peers only every half second kept its leaderships, and transactions stayed in doubt](flapping-node-keeps-leaderships.md)
- [The former sole voter of the control group refused to start with an unusable log](former-sole-control-voter-refuses-to-start.md)
- [A former sole voter with an unusable log refused to start, although its shard had grown](former-sole-voter-refuses-to-start.md)
- [`examples/freight` corrupted its index and charged another account if a name was not UTF-8](freight-example-encoding.md)
- [A full commit archive filled the old primary's disk during its rejoin](full-archive-blocks-rejoin.md)
- [A continuous backup on a full volume deleted nothing, even with a shorter `--retention`](full-backup-volume-never-pruned.md)
- [A multi-key Get with a small value before large ones loaded up to 256 MiB at once](get-many-exceeds-memory.md)
- [The resume token that `feed.proto` described skipped the second of two requests with one ID](grpc-token-recipe-skips-transaction.md)
- [A link failure after a switchover's handover offer leaves no site that accepts writes](handover-link-failure.md)
- [The simulator did not count the proposal of a reinstatement as a vote](reinstatement-vote-not-counted.md)
- [A restored primary continues through a witness that has missed a promotion](restored-primary-votes-twice.md)
- [Nodes that `node recover` has given up keep serving through the witness](recovered-site-votes-twice.md)
- [A re-formed standby is promoted below a cut that it has confirmed](promotion-below-forgotten-cut.md)
- [A voter denies an entry that it is writing, and its majority is rebuilt](pending-write-gives-up-majority.md)
- [A failed promotion fences the primary until the sites meet](failed-promotion-fences-primary.md)
- [A primary stops during its suspended standby's reboot if the witness is down](suspension-without-witness-stops-primary.md)
- [`promote` accepts the override although the old primary answers it](override-beside-answering-primary.md)
- [A switchover from a primary with full disks hangs](switchover-from-full-primary.md)
- [A replaced primary resumes its old timeline after its own promotion fails](failed-promotion-resumes-old-timeline.md)
- [A failed promotion leaves the fence of a switchover in place](switchover-fence-without-procedure.md)
- [Health watches without credentials took a node to twice its memory budget](health-watches-memory.md)
- [A node with a failed disk answered HTTP 503 for writes that had committed](http-503-for-applied-write.md)
- [HTTP refused a correctly encoded key if the path also had a literal brace](http-literal-brace.md)
- [The JSON routes ignored the query, so `PurgeLostTransactions?dry_run=true` purged](http-query-ignored.md)
- [With a base URL that ends in `/`, HTTP reads, writes and deletes succeeded on another key](http-redirect.md)
- [An HTTP/1.0 `PUT` without `Content-Length` stored an empty value](http10-put-stores-empty-value.md)
- [An HTTP/1.0 `GET` returned a truncated value as a success if its node died](http10-truncated-value.md)
- [`import` silently dropped a repeated `key_base64` or `value_base64`, and altered invalid UTF-16](import-accepts-invalid-lines.md)
- [`import -` ignored the first SIGTERM while its input was silent](import-ignores-first-signal.md)
- [A resumed `import` reported all rows as imported, although those of the interrupted run had been deleted](import-resume-skips-deleted-rows.md)
- [Reads that waited for one in-doubt key made their shard refuse requests for other keys](in-doubt-key-blocks-shard.md)
- [A signal that interrupted a sync or an allocation of the log stopped the node](interrupted-log-sync.md)
- [An interrupted `standby suspend` took effect when the majority returned](interrupted-suspend-takes-effect.md)
- [`watch --until` exited with 0 when it was interrupted early](interrupted-watch-reports-success.md)
- [An invalid `tokens.json` or `ca.crt` left revoked credentials valid without a time limit](invalid-credentials-file.md)
- [A node that refused all tokens passed `/readyz` and `status --check`](invalid-tokens-file-looks-healthy.md)
- [One isolated standby node made new clients read from, and write to, a replaced primary](isolated-node-ends-discovery.md)
- [A job that was interrupted before `upgrade finalize` could be neither resumed nor discarded after a rollback](job-blocked-by-rollback.md)
- [A job succeeded without the standby while the lag limit was lifted](job-succeeds-without-standby.md)
- [A job skipped its wait for the standby because one cut-off node remembered a lifted lag limit](job-trusts-cut-off-node.md)
- [Keeping a primary that was restored to an earlier timeline left a partial transaction, without a flag or warning](kept-primary-of-older-timeline-splits.md)
- [A large commit starves behind medium commits that are refused too](large-commit-starves-behind-medium.md)
- [A large commit was refused until its timeout while smaller writes kept the memory in use](large-commit-starves.md)
- [`reconcile apply` could never apply a lost transaction above about half of the size limit](large-entry-unappliable.md)
- [A one-shot transaction expired in every attempt if its upload took over 10 s](large-one-shot-expires.md)
- [A node could not start on a device with logical sectors above 4 KiB](large-sector-log-write.md)
- [`reconcile apply` overwrote a key with an earlier entry that had reached the log after a later one was applied](late-entry-overwrites-successor.md)
- [A continuous backup that started before its volume was mounted deleted every base](late-mount-destroys-backup.md)
- [While the lag limit was lifted, lost commits that had reached the tables were exported only as rows](lifted-limit-exports-rows.md)
- [With the lag limit lifted, a failover lost a dismissal, and `apply --all` applied the entry before the rejoin](lifted-limit-loses-dismissal.md)
- [`reconcile export` and `list` answered from a replaced primary at random, with an empty log](list-from-replaced-primary.md)
- [`site detach` moves a commit that a feed has delivered into the reconciliation log](detach-retracts-delivered-commit.md)
- [`site detach` drops the outage logs](detach-drops-outage-logs.md)
- [`site detach` leaves two writable sites](detach-beside-arbiters.md)
- [The override of `site detach` covers a running primary](second-detach-ignores-primary.md)
- [A standby that has migrated from 4d6bfe6 exports a row that was never lost](migrated-standby-exports-live-row.md)
- [A comparison by rows exports no lost deletion](comparison-omits-deletions.md)
- [A restored standby node waits forever for a running node that was never added](spare-ignores-log-queries.md)
- [After `node recover --allow-partial-transactions`, a commit that is live also has a pending entry](live-commit-exported-as-row.md)
- [A primary that was started from file-by-file copies of running nodes served partial transactions](live-copy-splits-transactions.md)
- [Abandoned locks that had been renewed in another order stopped all commits for over 20 s](lock-expiry-quadratic.md)
- [A writer that held its row's lock starved beside `Add`s from transactions that had locked other keys](lock-owner-adds-starve-writer.md)
- [Writes that wait for one advisory lock make their shard refuse other keys](lock-waiters-block-other-keys.md)
- [A node that received no large packets kept its leaderships, and transactions stayed in doubt for up to 28 s](lossy-node-blocks-resolution.md)
- [After a failover during `restore`, `reconcile apply --all` applied the restore's `Add`s a second time](lost-restore-adds-applied-twice.md)
- [A sector lost from the log's last second dropped acknowledged entries without an error](lost-sector-drops-acknowledged-entries.md)
- [A rolled-back control group stalled for good once a returning node had spread a higher state version from the lost history](lost-state-outranks-fence.md)
- [A slow `Update` that scans many changing ranges misses its deadline](many-ranges-still-starve.md)
- [A commit of 16 MiB times out beside other callers' medium commits](medium-writers-starve-largest-commit.md)
- [Without re-replication, a membership change waited for a dead node without a limit](membership-waits-for-dead-node.md)
- [A primary that resumes from a memory snapshot continues its incarnation with other commits, and the sites differ unnoticed](memory-snapshot-repeats-incarnation.md)
- [The migration from deployment version 1 doubled the disk space of small shards](migration-doubles-disk-space.md)
- [The test of an unpromotable standby minority depended on the phase of the checkpoint marks](minority-test-depends-on-mark-phase.md)
- [Without the manifest of the base after a gap, `restore` loaded the abandoned history](missing-base-selects-abandoned-history.md)
- [A membership change ended the check of a restored shard, which then served half a transaction](move-clears-restored-mark.md)
- [A replica that had moved away kept its commit archive while it held a pinned snapshot](moved-replica-keeps-archive.md)
- [A transaction that locked many rows with slow queued writers starved, although it was the oldest](multi-row-locks-starve.md)
- [A new client that reached both sites read stale values from a replaced primary](new-client-reads-replaced-primary.md)
- [`OpenSnapshot` returned a snapshot that had already expired](new-snapshot-already-expired.md)
- [After `upgrade finalize --force`, a standby logged batches in formats that crashed its older nodes](newer-batches-reach-older-standby.md)
- [One node that could not send to the other site stopped all reads and writes of the primary](node-cannot-send-to-other-site.md)
- [`node remove` of a running node ended the snapshots that only it held](node-remove-drops-snapshot.md)
- [One flipped bit in an obsolete log segment discarded the whole log, even of a shard's only replica](obsolete-segment-discards-log.md)
- [A standby node with a disk from when its site was the primary never caught up, which stopped all writes](old-primary-disk-stalls-standby.md)
- [An old primary that returned after `standby attach` never fenced itself, although the link worked](old-primary-unfenced-after-attach.md)
- [An unreadable segment from before a gap blocked the restore of the latest state](old-segment-error-blocks-restore.md)
- [A standby on disks from before the upgrade was promoted without waiting for the read lease that it had granted](old-standby-disks-skip-lease-wait.md)
- [With TLS, one application got only 6 of the 8 feeds per node that the previous release served](one-application-loses-feeds.md)
- [`2020-01-1T09:30:00Z` was accepted, and meant January 10](one-digit-day-misparsed.md)
- [A cross-shard write without locks starved beside `GetForUpdate` on its keys, and so did `reconcile apply`](one-shot-starves-beside-locks.md)
- [Assigning an earlier value to a `OneShot` variable made its copies commit other rows](oneshot-assignment-overwrites-copies.md)
- [After a refill and a switchover, `Resolve` forgot a commit's outcome in under 30 s](outcome-forgotten-after-refill.md)
- [A node that had missed the return of the lag limit served stale direct reads, and acknowledged a commit late](outdated-node-skips-read-lease.md)
- [A standby node with an outdated state or binary made `standby suspend` refuse the only primary](outdated-standby-blocks-suspension.md)
- [One oversized `ADD_NODES` request blocked the control group's log](oversized-node-description.md)
- [One owner's overlapping range locks stopped other callers' commits for 10 s](own-range-locks-quadratic.md)
- [Commits stayed in doubt for 18 s when the majority needed a replica that was catching up](paced-catch-up-blocks-resolution.md)
- [A packed list counted as one element of a request](packed-list-evades-element-limit.md)
- [A partial partition left transactions in doubt until it healed, if the withdrawn leader had only draining followers](partial-partition-without-successor.md)
- [A short partition at the start of `node remove` gave up the disk of a running standby node](partition-at-remove-destroys-cut.md)
- [A short pause of a standby node during its `node remove` discarded its replicas, with the cut and any unexported commits](pause-during-removal.md)
- [A pause of a leaving node ended the snapshot that its `node remove` waited for](pause-ends-awaited-snapshot.md)
- [A pause of the serving node expired a feed whose history was reachable](pause-expires-feed.md)
- [A paused `restore` whose job had ended wrote purged reconciliation entries back](paused-restore-undoes-purge.md)
- [Two continuous backups shared a location after a long pause, and deleted each other's bases](paused-writer-deletes-bases.md)
- [A power failure during the creation of a Pebble manifest could leave a base that does not open](pebble-marker-without-manifest.md)
- [`watch --until +5m` meant five minutes ago](plus-duration-means-past.md)
- [An earlier entry overwrote a later one that the previous release had applied](previous-release-apply-has-no-position.md)
- [A node that died during a membership change stopped both that change and automatic re-replication](procedure-blocks-rereplication.md)
- [A promoted standby acknowledged commits that one lost disk destroyed](promoted-site-has-one-copy.md)
- [`promote --force` had no timeout while the link worked, so a standby node's failure left both sites fenced](promotion-hangs-with-live-link.md)
- [One HTTP 404 from a proxy made a starting continuous backup delete a complete base](proxy-404-deletes-base.md)
- [`rejoin` wrote the keys and values of purged entries back into the reconciliation log](purged-values-return.md)
- [`put --file -` counted the wait for its input against `--timeout`](put-input-timeout.md)
- [Writers that queued with `GetForUpdate` conflicted if they did not write the locked key](queued-writers-conflict.md)
- [One `Get` that locked keys in the form of range locks stopped all writes of the site](range-lock-names.md)
- [After one read error, a resumed `restore` advised starting over in a new deployment](read-error-refuses-resumed-restore.md)
- [One transient read error made `undo` revert earlier commits, and `restore --to` omit commits](read-error-shifts-undo-window.md)
- [A gateway that had missed its fence returned a read point of the replaced timeline](read-point-after-fence.md)
- [The copies of read ranges for all shards were outside every budget](read-ranges-exceed-memory.md)
- [One reader's unread responses made a node refuse all other requests above 16 KiB](reader-takes-decoded-budget.md)
- [Concurrent reads exhausted a low file limit and stopped every node](reads-exhaust-descriptors.md)
- [`reconcile` commands waited without a timeout if their node became silent](reconcile-hangs-on-silent-node.md)
- [After `node remove`, `node recover` said that every group had a majority, and left shards unavailable](recover-after-remove.md)
- [`node recover` exports a transaction that was reported as aborted as a complete entry](recover-exports-aborted-transaction.md)
- [`node recover` marked the standby's last replica as stale, and reported the site as available](recover-invalidates-standby.md)
- [A `node recover` that named running voters let a partition split the site](recover-of-running-nodes-splits-site.md)
- [`node recover`, and keeping the primary's history after a loss, left a cross-shard transaction on only some of its shards](recover-splits-transaction.md)
- [`node recover` printed "Done" before it had recovered anything](recover-trusts-outdated-reports.md)
- [After `node recover` and a promotion of the standby, entries named the wrong timeline and reported false changes](recover-then-promote-mislabels-entries.md)
- [A prepare had an entry of its own beside that of its commit](recovered-prepare-exported-twice.md)
- [A refill of the standby ended its open snapshots](refill-drops-snapshot.md)
- [A refill installed rows of different timestamps, which left the standby without a cut](refill-mixes-timestamps.md)
- [With the lag limit lifted, a refill stopped the primary's large writes](refill-starves-large-writes.md)
- [The role `monitor` exhausted a node's memory with unread reflection responses](reflection-echo-memory.md)
- [Refused `Admin` calls left no audit record](refused-admin-calls-not-audited.md)
- [A refused `node remove` left the lag limit lifted](refused-remove-lifts-lag-limit.md)
- [A reinitialized primary never noticed its lost history if its initial nodes had been removed](reinitialized-primary-never-fences.md)
- [Two reinitialized disks elected a lagging node, which served stale reads](reinitialized-majority-elects-lagging-node.md)
- [Just after a start, `rejoin --dry-run` said that a site with lost commits had its last commit at 0.0](rejoin-dry-run-names-no-commit.md)
- [After `standby suspend --node` or `standby attach`, `rejoin` reported "has caught up" while the site was far behind](rejoin-reports-caught-up-early.md)
- [After a control election in the rejoining site, `rejoin` reported 0 lost commits although there were 100](rejoin-reports-partial-count.md)
- [A rejoining site with a restored disk could be promoted, and then lacked part of a transaction from before the loss window](rejoined-old-disk-promoted.md)
- [The Go client of 148423d leaves snapshots open after a short link failure](released-client-leaks-snapshots.md)
- [`node remove` just after `standby suspend` claimed that a dead standby node may hold lost commits](removal-after-suspension-asks-for-force.md)
- [`node remove` gave up a standby's last copy while the primary's shard had no majority](removal-before-recover.md)
- [After `node recover`, `node remove` of a stopped standby node dropped the last copy of lost commits](removal-before-standby-forks.md)
- [A removal through the API gave up a standby node's disk after 400 ms of silence](removal-by-api-gives-up-disk.md)
- [`node remove` gives up a standby's last copy before its refill has ended](removal-done-before-refill.md)
- [`node remove` did not wait for a diverged replica's export](removal-drops-diverged-replica.md)
- [`node remove` dropped a node's spooled commits](removal-drops-spooled-commits.md)
- [`node remove` of a stopped standby node dropped its unexported lost commits without saying so](removal-drops-unexported-commits.md)
- [During `rejoin --lost`, `node remove` gave up an intact disk's unexported commits without `--force`](removal-during-lost-rejoin-drops-commits.md)
- [`node remove` without `--force` dropped lost commits if a shard's survivor was outdated](removal-trusts-outdated-replica.md)
- [`node remove` of a running and a dead standby node waited without end for a lost snapshot, with the lag limit lifted](removal-waits-for-lost-snapshot.md)
- [With `--endpoints`, `node remove` gave up the disk of a running node, and `node recover` missed survivors](remove-via-endpoints-destroys-cut.md)
- [A removed node that was initialized again kept the old primary from rejoining](removed-node-blocks-rejoin.md)
- [A removed standby node accepted the record of a suspension, so a loss window was too short without any override](removed-node-takes-suspension-record.md)
- [Two removed standby nodes that booted again took over the control group, and turned the primary back into a standby](removed-nodes-override-primary.md)
- [A power failure undid a successful `token revoke`, and removed a finished `export`](rename-not-synced.md)
- [One `repeatable` commit committed twice if both sites had been promoted](repeatable-commit-on-both-timelines.md)
- [A commit that is sent again after a restore is both live and exported](repeated-commit-after-restore.md)
- [A repeated merge dropped an entry of undecided prepares](repeated-merge-drops-undecided-entry.md)
- [A promotion after `node recover` dropped parts of lost transactions](kept-vote-drops-lost-part.md)
- [A slow `node recover` dropped an intact shard's part of an acknowledged commit](recovered-shard-forgets-lost-vote.md)
- [A request committed in two histories, and had two entries](request-commits-in-two-histories.md)
- [A survivor that restarted during `node recover` cost intact shards their majority](restarted-survivor-distrusts-disk.md)
- [A successful procedure was reported and audited as failed once a later one had replaced it](replaced-procedure-audited-as-failed.md)
- [A standby that `standby attach` had replaced still confirmed commits, and took the change stream from the attached one](replaced-standby-stays-attached.md)
- [A commit that was sent again without `repeatable` could get an error that advises a retry](resent-commit-is-refused.md)
- [A node that refused a resent commit unread advised a new attempt](resent-large-commit-is-throttled.md)
- [A resent range delete with a failed condition made its node panic](resent-range-delete-panics.md)
- [A lost commit whose caller-chosen ID started with "reconc" after its epoch got no entry](reserved-transaction-id.md)
- [A response to a stream that was reset during the send stayed in the send budget](reset-stream-leaks-send-budget.md)
- [After a restart, a rebuilt replica served an old snapshot from another history](restart-revives-invalid-pin.md)
- [A node that kept restarting held a promoted site read-only](restarting-node-blocks-writes.md)
- [`restore` and `--dry-run` accepted a log segment of another backup, and commits were silently missing](restore-accepts-foreign-segment.md)
- [A disk replacement or a restart ended the check of restored disks](restore-check-ends-early.md)
- [`restore` loaded lost commits without `--include-lost-commits`](restore-loads-known-lost-commits.md)
- [A restore that was resumed from a second backup of the deployment succeeded with missing rows](restore-resumed-from-other-backup.md)
- [`restore --to` loaded commits that a promotion had lost, without saying so](restore-revives-lost-commit.md)
- [`restore --to timestamp:N` of a lost commit succeeded without that commit if the log had no gap](restore-timestamp-above-fork.md)
- [After a disk rollback, `restore --to timestamp:N` silently restored another history, without commit N](restore-timestamp-of-other-history.md)
- [A restore to the latest listed time could not be continued by its next part, or resumed](restore-to-listed-end.md)
- [`reconcile apply` took the write of a restored entry for a client's](restored-apply-conflicts-with-own-write.md)
- [A primary that was restored from its time as the standby blocked the promotion of a standby attached since](restored-as-standby-disowns-standby.md)
- [Restored disks from a time when the lag limit was lifted served clients without the standby's check](restored-disk-skips-check.md)
- [A restored reconciliation log kept two entries for one transaction](restored-entries-never-joined.md)
- [After a restore, `reconcile apply` applied a key's older entry last](restored-entry-applied-last.md)
- [A restored or reinitialized first node did not wait for the nodes that had joined later, and served old data](restored-node-ignores-added-nodes.md)
- [A restored node did not wait for nodes that had been removed and added again, and served old data](restored-node-ignores-readded-nodes.md)
- [A primary restored from before `standby attach` disowned the current standby, which then refused its promotion](restored-primary-disowns-standby.md)
- [After one shard's rollback across a timeline, `reconcile apply` applied a key's entries in reverse order](restored-shard-reverses-entries.md)
- [One node that kept running made nodes with restored disks serve half a transaction and acknowledge writes](restored-shard-serves-through-peer.md)
- [A shard on restored disks left a partial transaction if no standby could answer](restored-shard-splits-without-standby.md)
- [Disk copies of different ages left a partial transaction, and reads missed commits](restored-site-splits.md)
- [Connections kept their role after their certificate had expired or its authority was retired](retired-certificate-keeps-connections.md)
- [While `ca.crt` was invalid, a retired node key opened new peer connections](retired-node-key-while-ca-invalid.md)
- [After a node named by `rejoin --lost` had returned, a transaction stayed two incomplete entries](returned-node-splits-entry.md)
- [A disk that is reverted in place, while every node that remembers its newer state is down, loses acknowledged commits](reverted-disk-loses-commit.md)
- [Idle streams of a revoked token stayed open, and locked out all clients and administrators](revoked-token-keeps-call-slots.md)
- [A revoked token could still run requests on calls that it had opened earlier](revoked-token-open-calls.md)
- [A rollback after an unfinished fork export dropped a lost commit](rollback-drops-commit-above-fork.md)
- [Keeping a primary that was restored from an earlier timeline dropped pending reconciliation entries](rollback-drops-pending-entries.md)
- [A rollback exported rows although the commit archive had the whole transactions](rollback-ignores-commit-archive.md)
- [A rollback of the primary's disks brought the keys and values of purged entries back](rollback-revives-purged-entry.md)
- [A rolled-back control group could commit no state, not even its own fence, once another node had a newer one](rolled-back-control-group.md)
- [The drill `rolling-restart` opened its health watch on a connection whose certificate it had just retired](rolling-restart-drill-watches-retired-connection.md)
- [Commits stay in doubt while a shard's majority waits for a large row diff](row-diff-blocks-resolution.md)
- [A row diff within a site started over after each silence of 10 s](row-diff-restarts-after-pause.md)
- [An export with a gap added rows for transactions that it had exported whole](rows-repeat-exported-commits.md)
- [An imported or written row with a reserved prefix was taken for an unfinished restore](rows-taken-for-jobs.md)
- [An S3 location with `;` in a parameter selected the AWS endpoint](s3-location-ignores-endpoint.md)
- [A rolled-back second majority aborted an acknowledged commit of the majority that was kept](second-majority-aborts-commit.md)
- [A rolled-back second majority aborted a repeated prepare that the other had accepted](second-majority-refuses-prepare.md)
- [Only 16 MiB of a given-up majority's commits were exported](second-majority-export-limit.md)
- [A rolled-back majority can fail to start its export](second-majority-export-never-starts.md)
- [A second `node recover` soon after the first left the site down](second-recover-is-ignored.md)
- [A second restore from one copy does not expire the transaction IDs from between the restores](second-restore-repeats-commit.md)
- [After a rollback of the control group, acknowledged commits were invisible to later transactions](sequencer-behind-shard.md)
- [After both sites had been promoted, the abandoned timeline's entries were ordered after later commits](sibling-entry-applied-last.md)
- [The sites gave one commit different times, so adjacent `watch` windows skipped or repeated commits](sites-date-commits-differently.md)
- [With one of two name servers down, neither the Go client nor the commands could connect](slow-dns-blocks-clients.md)
- [With one of two name servers down, a restarted standby did not reconnect, and all writes stopped](slow-dns-blocks-peer-dials.md)
- [After one connection reset, a large lost transaction never reached the reconciliation log](slow-lost-batch-never-merged.md)
- [One primary node with a slow clock backdated every commit, so `undo` deleted later rows](slow-node-clock-shifts-commit-times.md)
- [A slow client that never stopped reading lost its `Batch` stream and the outcomes of its commits](slow-reader-loses-commit-outcomes.md)
- [A `Batch` stream was closed while its client was within the minimum transfer rate](slow-reader-of-large-response.md)
- [A slow `Update` that read more than 16 changing rows or ranges starved](slow-update-of-many-keys-starves.md)
- [The Go client could never write a large value over a slow or distant link](slow-uplink-never-commits.md)
- [One slow upload blocked other callers' chunked HTTP requests, and all large requests behind those](slow-upload-blocks-json-commits.md)
- [One slow upload blocked all other requests above 16 KiB, without `THROTTLED`](slow-upload-blocks-large-requests.md)
- [A small gRPC message had no arrival timeout](small-request-no-timeout.md)
- [A pinned snapshot was reported as expired while its last holder restarted](snapshot-expired-during-restart.md)
- [A node that was cut off for one TTL ended a live client's snapshot](snapshot-expires-on-cut-off-node.md)
- [One dead node ended a live client's snapshot if its TTL was under 17 s](snapshot-expires-while-node-down.md)
- [A snapshot stayed pinned after a switchover, and `Close` succeeded without releasing it](snapshot-outlives-switchover.md)
- [Concurrent scans of a pinned snapshot took a node to six times its memory budget](snapshot-reads-exceed-memory.md)
- [The rolled-back majority of a split shard answers clients](split-shard-answers.md)
- [Two majorities that lead in one term did not fence the site](two-majorities-in-one-term.md)
- [`status` of a site with two majorities advised commands that were refused](split-site-advice.md)
- [`promote --force` on a site with two majorities timed out instead of being refused](split-site-promotion-hangs.md)
- [`reconcile` failed while the control group had no leader for a second](reconcile-fails-during-election.md)
- [A seed of the simulator gave different runs in different processes](simulator-depends-on-hash-seed.md)
- [An old primary that had not heard of a promotion served stale reads without a time limit](stale-reads-on-old-primary.md)
- [One stalled S3 listing stopped a continuous backup's bases and retention](stalled-listing-stops-bases.md)
- [A paused `restore` overwrote acknowledged commits after a repeated `restore` had finished](stalled-restore-overwrites-live-data.md)
- [An `Update` that stalled for over 30 s, or a `Put` just after a pause of the application, returned `ErrOutcomeUnknown` on a healthy cluster](stalled-update-outcome-unknown.md)
- [A standby that had lost confirmed commits with its disks was promoted, and the old primary exported them only as rows](standby-disk-loss-exports-rows.md)
- [A standby that had lost a shard's majority could not be promoted once the primary was gone](standby-minority-blocks-promotion.md)
- [`WaitForStandby` could return an older read point than the client had already seen](standby-read-point-regression.md)
- [After a rollback of both sites, a running client's standby reads waited until their timeout](standby-reads-wait-after-rollback.md)
- [`status` advised commands that were refused, had already run or would lose commits](status-advises-wrong-commands.md)
- [`status --check` failed on a healthy site while a leadership moved](status-check-fails-during-leadership-transfer.md)
- [A cut-off or removed node reported its own view as its site's state](status-of-cut-off-node.md)
- [`status` did not report nodes that disagreed on `rereplication_delay` or `refill_rate`](status-omits-differing-settings.md)
- [`status --check` succeeded while a new standby had no data](status-passes-without-standby-copy.md)
- [The status showed faults as healthy, and unknown values as zero](status-shows-faults-as-healthy.md)
- [`status --endpoints` took 4 s if one endpoint and the other site were silent](status-takes-four-seconds.md)
- [A `Submit` retry overwrote the keys of a prebuilt `OneShot`, and committed to keys that nobody wrote](submit-assigned-oneshot.md)
- [`OneShot.Reset` in a `Submit` handler corrupted the read set, so acknowledged updates were lost](submit-reset.md)
- [A superseded primary answered a final `HISTORY_DIVERGED` to a valid token, and a consumer with a short timeout never got a true one](superseded-primary-refuses-valid-token.md)
- [A rolled-back primary that was superseded lost its fence when an intact node returned, and could never rejoin](superseded-site-unfences.md)
- [`node remove` after `standby suspend` asks for `--force` while a reconciliation entry is pending](suspended-removal-asks-for-force.md)
- [A promotion reported a loss window that was too short after `standby suspend`, restored disks or a second promotion](suspension-outside-loss-window.md)
- [A switchover that directly followed another exited with 0 and exchanged nothing](switch-back-false-success.md)
- [After restored disks and a switchover, the feed accepted a token of the lost history](switchover-accepts-token-of-lost-history.md)
- [After a switchover, the replica with the last copy of an acknowledged commit was deleted without an export](switchover-deletes-diverged-replica.md)
- [A plain switchover ended a promoted site's wait for replicas](switchover-ends-replica-wait.md)
- [A resent procedure request ran a second time once a later procedure had replaced the first](switchover-runs-twice.md)
- [With 64 shards on six nodes, three cut links can stop all writes](three-cut-links-with-64-shards.md)
- [Three cut links made all voters of a shard withdraw, which could stop all writes](three-cut-links.md)
- [`restore --to timestamp:N` of a lost commit that was never logged loaded another history](timestamp-of-unlogged-commit.md)
- [`RequireValue` failed although the row had that value](true-condition-fails.md)
- [The continuous backup did not replace a newest base with a truncated file](truncated-base-not-replaced.md)
- [If a site had abandoned two timelines, the entries of the first named the second](twice-promoted-entry-timeline.md)
- [Two callers with the role `read` took all feeds, and stopped an administrator's continuous backup](two-readers-take-backup-feeds.md)
- [A site with two replicas did not move them apart when it got failure domains](two-replicas-ignore-new-domains.md)
- [Entries that were restored from two successive deployments were applied in the order of their timestamps](two-restores-reorder.md)
- [`node recover` turned a primary into a second standby, and `status --check` passed without any primary](two-standbys-pass-status-check.md)
- [`plimsoll txn` dropped an argument's statements after a comment line](txn-comment-drops-statements.md)
- [In `txn`, `if-version KEY 0` held for an existing key that the script had written](txn-if-version-after-own-write.md)
- [`plimsoll txn` replaced quoted bytes that are not UTF-8, so distinct keys overwrote each other](txn-quoted-bytes.md)
- [`txn` kept only the last of two equal bounds](txn-repeated-bound.md)
- [A diverged replica was deleted with acknowledged commits that it had synced but not applied](unapplied-tail-not-exported.md)
- [After a node named by `rejoin --lost` had returned, `reconcile apply` applied the last commits first](undecided-entry-applied-first.md)
- [After a disk rollback whose change history had expired, `undo` wrote a row of the lost history](undo-after-expired-rollback.md)
- [`undo` skipped a row because of a commit on an abandoned timeline](undo-counts-abandoned-timeline.md)
- [`undo --prefix ""` reverted every key](undo-empty-prefix.md)
- [`undo` failed if the backup's `--segment-interval` exceeded 30 s](undo-fails-with-long-segment-interval.md)
- [`undo` restored a row that had been written and deleted again during the undo, or in a gap of the log](undo-revives-deleted-row.md)
- [After restored disks and a promotion, `undo` wrote a row of the lost history](undo-revives-row-lost-below-fork.md)
- [After a promotion had lost an undo, repeating it skipped every row and succeeded](undo-trusts-lost-commits.md)
- [After a rollback of a majority, a running node that heard only one of its nodes shipped half of a transaction](unheard-rollback-splits-standby.md)
- [An apply with an unknown outcome was reported as refused](unknown-apply-reported-as-refusal.md)
- [After its volume was unmounted for 5 s, a continuous backup reported times as restorable that were not](unmounted-volume-leaves-log-hole.md)
- [Small responses that clients did not read were outside the memory budget](unread-responses-exceed-memory.md)
- [A partition just after `node recover` let a minority use an unused order](unused-recovery-order-splits-group.md)
- [Compressed client batches were neither verified nor checksummed](unverified-batch-compression.md)
- [A base that 148423d had left unfinished was reported as damage](upgrade-leaves-damaged-archive.md)
- [`verify` reported two primaries on different timelines as equal](verify-across-timelines.md)
- [A voter whose log had diverged under an equal term refused every row diff, and was never rebuilt](voter-diverged-under-equal-term.md)
- [`WaitForStandby` did not report a lost commit until the old primary had rejoined](wait-for-standby-after-promotion.md)
- [A large `Put` that waited for request memory blocked its whole connection](waiting-put-blocks-connection.md)
- [Appending to a key from `Client.Watch` overwrote the mutation's value](watch-append.md)
- [`Watch` returned a final error although the other site had the position](watch-final-after-one-refusal.md)
- [`watch --snapshot` printed rows from after its `--until`](watch-snapshot-ignores-until.md)
- [After a short outage, a `Watch` with `StreamCount` never resumed beside other feeds](watch-streams-stay-throttled.md)
- [`watch --resume` skipped the second of two requests with one ID](watch-token-skips-transaction.md)
