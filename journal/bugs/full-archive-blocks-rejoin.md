# A full commit archive filled the old primary's disk during its rejoin

**Found** by an independent tester (a model), on the commit archive and the wait for replicas.

**Symptom.** After the export, the refill failed repeatedly with `no space left on device`, and `rejoin` never finished.

**Cause.** Each archived commit returns as an entry of the reconciliation log, so the refill is at least as large as the archive. A stale replica kept its archive until it had installed the diff.

**Fix.** A stale replica deletes its segments once the export has ended, if they exceed the node's spare space. The leader knows that end from the collector's barrier, and a follower from the refill record.

**Rejected.** A lower limit for the archive, because the new primary's own writes have no bound. Deleting every exported archive at once, because a restarted export needs it.

**Cost.** Only on such a full disk: a replica that repeats the export adds rows [until the log is summarized](rows-repeat-exported-commits.md), and until the refill is installed, only the new primary has those transactions whole.

**Tests.** Scenario `full-archive-blocks-rejoin`. `shard`: `TestExportedArchiveIsDeletedIfRowDiffNeedsItsSpace`.
