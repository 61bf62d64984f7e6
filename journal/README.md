# Design journal

Each entry records one decision: the problem, the options that were tried with their figures, the wrong guesses, and
the choice. Figures date from when the entry was written. [docs/](../docs) describes the product as it is now.

| Area | Entries |
|---|---|
| Transactions | [Timestamps](timestamps.md), [commit protocol](commit-protocol.md), [reused IDs](reused-ids.md), [bound reads](bound-reads.md), [hot rows](hot-rows.md), [admission](admission.md) |
| Standby site | [The cut](cut.md), [refills](standby-refill.md), [failover and reconciliation](failover.md) |
| Node failures | [Failure detector](failure-detector.md), [old and damaged disks](old-disks.md), [re-formed groups](reforming.md), [slow disks](slow-disk.md), [a returning node](returning-node.md) |
| Storage | [Layout](storage-layout.md), [write-ahead log](write-ahead-log.md), [disk priority](disk-priority.md), [the log as the value store](value-log.md), [data larger than memory](larger-than-memory.md), [short scans](short-scans.md), [bounds on memory and disk](memory-and-disk-bounds.md) |
| Throughput and latency | [Baseline](baseline.md), [one machine](performance.md), [round trips](latency.md), [event loops and transport](event-loop-and-transport.md), [scale-out](scale-out.md), [separate machines](separate-machines.md), [a hot shard](hot-shard.md), [idle sites](idle-sites.md) |
| Client | [Batching](client-batching.md), [detecting a silent node](client-failure-detection.md) |
| Operations | [Backup](backup.md), [credentials](credentials.md) |
| Verification | [Simulator](simulator.md), [drills](drills.md), [acceptance test](acceptance-test.md), [code review](review.md) |
| Test infrastructure | [Load generator](load-generator.md), [link emulator](link-emulator.md), [local processes](local-processes.md) |
