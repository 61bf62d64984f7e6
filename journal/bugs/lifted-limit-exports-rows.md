# While the lag limit was lifted, lost commits that had reached the tables were exported only as rows

**Found** as an exception in the manual, which an issue listed as a bug. Every forced promotion lifts the limit, so a second one could show it with default settings.

**Symptom.** After 5 minutes or a full memory budget, `rejoin` exported each key's last change as an incomplete entry, which `apply` refuses. Deletions could be missing or spurious.

**Cause.** A checkpoint keeps one version per key, and with the limit lifted it passes the confirmed cut.

**Fix.** Such a checkpoint also writes its commits to the base's archive, in the same atomic step (S5). Row diffs within the site copy the archive, and a replica deletes
it behind the confirmed cut. A replica whose checkpoint is past a fork exports the archive. If that starts above the fork, it replays its log, and only if that has a gap too does it add rows.
A node's archive may take half of its spare space. The control leader then makes every gateway refuse clients' writes, and `standby discard-archive` gives the archive up.

**Rejected.**

- *The change history alone.* It is a replay of the shared log. A rebuilt or moved replica has no log, one shard's entries pin the segments of all, and it took 978 bytes per commit where the archive takes 310. It serves as the fallback.
- *Rows under a system key.* Replicas checkpoint at different timestamps, so their digests would differ, refills would ship the archive, and compactions would rewrite it.
- *Ordinary metadata.* A base loads all of it at startup and for each row diff.
- *Archiving the reconciliation log's own commits.* Merging one site's archive would fill the other's. A merged batch stays at its source until the standby has confirmed the merge, so only dismissals were kept. That lost [purged entries](archive-drops-pending-entries.md), and merges are archived now.
- *Starting the archive at the standby's first copy.* All shards of a copy start at about the same time, so it would be as large, and a replaced standby can still be promoted.

**Cost.** Deployment version 3, and disk space while the standby is behind: [310 bytes per `freight` commit and replica](../../docs/operate/sizing.md#the-commit-archive).
With the limit in force nothing is written. A primary that used to write without its standby until the disk was full now stops earlier, unless an operator discards the archive.
The limit is checked against what checkpoints have written, so the commits that are still in memory can exceed it.

**Tests.** Scenarios `lifted-limit-exports-rows`, `archive-survives-rebuilt-replicas` and `full-archive-refuses-writes`. `shard`: `TestArchivedCommitsAreExportedWhole`.
`sim`: `TestLostCommitsOfLiftedLimitAreExportedWhole` and `TestFullArchiveBlocksNeitherRejoinNorReconciliation`. The simulator and the acceptance checker no longer accept rows for a lifted limit.
