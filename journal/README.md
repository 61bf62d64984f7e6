# Design journal

Each entry records one decision: the problem, the options that were tried with their figures, the wrong guesses, and
the choice. Figures and terms date from when the entry was written. The [manual](../README.md#documentation) describes the product as it is now,
and its [glossary](../docs/reference/glossary.md) has today's terms. Older entries say "horizon" for the GC threshold, "refusal" for an abort record, and "beacon" for a cross-site heartbeat.

| Area | Entries |
|---|---|
| Transactions | [Timestamps](timestamps.md), [epoch fetches and relays](epoch-fetches.md), [commit protocol](commit-protocol.md), [reused IDs](reused-ids.md), [the repeatable commit](repeatable-commit.md), [timelines for restores](continuations.md), [forwarded votes](forwarded-votes.md), [bound reads](bound-reads.md), [direct reads](direct-reads.md), [hot rows](hot-rows.md), [reverse scans](reverse-scans.md), [the write planner and range deletes](range-deletes.md) |
| Declarations per prefix | [The catalog](catalog.md), [commits that survive a failover](durability.md), [expiry and immutable periods](expiry-and-retention.md), [local indexes](secondary-indexes.md) |
| Client | [Batching](client-batching.md), [one client on many cores](client-scaling.md), [prepares from the client](client-prepares.md), [detecting a silent node](client-failure-detection.md), [the Java and Python clients](java-and-python-clients.md) |
| Overload and limits | [Admission](admission.md), [the send window](send-window.md), [a hot shard](hot-shard.md), [hysteresis in shedding](shedding-hysteresis.md), [balancing leaders](leader-balancing.md), [limits on requests](request-limits.md), [prefixes and fairness between callers](fairness-between-callers.md), [what the limits on callers leave open](access-limits.md), [bounds on memory and disk](memory-and-disk-bounds.md), [the write path's memory](memory-reserve.md) |
| Standby site | [The cut](cut.md), [spikes of the lag](standby-lag.md), [refills](standby-refill.md), [refills on a limited link](refill-pacing.md), [standby machines](standby-machines.md), [outage logs](outage-logs.md), [what remains of its limits](standby-limits.md), [one policy for the lag limit](limit-policy.md), [a standby node's restart](standby-restart.md), [failover and reconciliation](failover.md), [one arbiter record](arbiter.md), [its limits](arbiter-limits.md), [the witness](witness.md), [automatic failover](automatic-failover.md), [the order of reconciliation](reconciliation-order.md), [applying only unaffected entries](unaffected-entries.md), [the bytes of a rejoin](rejoin-bytes.md), [common history](common-history.md), [proofs about lost history](history-proofs.md), [no fork below the confirmed cut](confirmed-cut.md), [undecided prepares](undecided-prepares.md), [missing proofs](missing-proofs.md), [the digest window](digest-window.md), [staging a refill before a removal](staged-removal.md) |
| Node failures | [Failure detector](failure-detector.md), [forwarding around failed links](forwarding.md), [old and damaged disks](old-disks.md), [observers](observers.md), [the limits of a start](startup-limits.md), [a reverted former majority](former-majority.md), [quorum recovery](reforming.md), [`site detach`](detach.md), [what may delete a replica](false-evidence.md), [a rolled-back majority](rolled-back-majority.md), [slow disks](slow-disk.md), [slow networks](slow-network.md), [a returning node](returning-node.md), [re-replication](rereplication.md), [slow machines](slow-machines.md) |
| Storage | [Layout](storage-layout.md), [partitioned tiers](partitioned-tiers.md), [write-ahead log](write-ahead-log.md), [disk priority](disk-priority.md), [slow seconds](slow-seconds.md), [the log as the value store](value-log.md), [row cache](row-cache.md), [cold lookups](cold-lookups.md), [short scans](short-scans.md), [deleted rows](deleted-rows.md), [pinned snapshots](pinned-snapshots.md), [codec faults](codec-faults.md), [cost per commit](storage-cost.md), [applying records](applying-records.md), [slow phases of the disk](slow-disk-phases.md) |
| Throughput and latency | [One machine](performance.md), [round trips](latency.md), [event loops and transport](event-loop-and-transport.md), [flush policy](flush-policy.md), [the request path](request-path.md), [thread preemption](thread-preemption.md), [background work](background-priority.md), [CPU per commit](cpu-per-commit.md), [prefetching](request-prefetching.md), [idle sites](idle-sites.md), [costs per shard](per-shard-costs.md), [the memory of requests](request-memory.md), [replication outside the Raft library](replication-core.md), [the fixed cost of a shard](quiet-shards.md), [where the time goes](where-the-time-goes.md), [passes](node-pass.md), [a vote's keys](vote-keys.md) |
| Scale | [Scale-out](scale-out.md), [separate machines](separate-machines.md), [data larger than memory](larger-than-memory.md), [the large run](large-run.md), [the rate of a rebuild](rebuild-rate.md), [unexplained events](unexplained-stalls.md) |
| Operations | [Versions and settings](versions-and-settings.md), [the minimum version](minimum-version.md), [findings](findings.md), [credentials](credentials.md), [removing data and the audit log](removing-data.md), [finding hot keys](load-sampling.md) |
| Feed and backup | [Change feed](change-feed.md), [backup](backup.md), [resumable backups](resumable-backups.md), [starting from a backup](starting-from-a-backup.md), [encrypted backups](encrypted-backups.md), [importing tables](importing-tables.md), [point-in-time recovery and undo](point-in-time-recovery.md), [jobs](jobs.md) |
| Verification | [Simulator](simulator.md), [drills](drills.md), [acceptance test](acceptance-test.md), [mutants](mutants.md), [code review](code-review.md), [a second review](review.md), [a review of the proofs](proof-review.md), [narrowing the simulator's exemptions](simulator-exemptions.md) |
| Test infrastructure | [Load generator](load-generator.md), [link emulator](link-emulator.md), [local processes](local-processes.md) |
| Structure | [Package layers](package-layers.md), [the manual](manual.md), [its contradictions](contradictions.md) |
| Past measurements | [Baseline](baseline.md), [the peak](peak-results.md), [the first release](figures-of-4d6bfe6.md), [costs of single operations](operation-costs.md), [drill results](drill-results.md), [figures before version 3](figures-before-version-3.md), [the cost of version 3](cost-of-version-3.md), [of version 4](cost-of-version-4.md), [of version 5](cost-of-version-5.md), [version 4 against cf0baf1d](measurements-of-version-4.md), [figures before version 6](figures-before-version-6.md) |

## Bugs

[bugs/](bugs/README.md) has one file for each bug.
