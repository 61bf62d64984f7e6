# A fork below the checkpoint dropped pending reconciliation entries

**Found by** a model, from reading the code, and then reproduced on processes.

**Symptom.** A site was restored from an old copy and promoted. After the other site had rejoined, an acknowledged commit for which it had a pending entry was neither in the data nor in the log.

**Cause.** The commit archive omits merges, because a source keeps its batch until the standby has confirmed the merge. But an archive can cover confirmed commits: a restarted primary archives all
since its last checkpoint. An export whose archive had no gap read no rows. An export of rows included entries only after a rollback, not after a promotion.

**Fix.** Every export of a base, also that of a diverged replica, ends with the log's rows that changed after the fork. The archive's format and size are unchanged.

**Cost.** Such an export reads the lists of changed keys, and takes at least one more page. Entries whose batches are still at their source are merged twice.

**What remains.** If an entry was merged, applied and purged above the fork, the base has no row of it, and the archive omits the apply. Archiving merges or applies would let reconciliation fill the archive,
which [was rejected](lifted-limit-exports-rows.md). Exporting the rows that applies wrote would duplicate every entry that is pending again, because a shard cannot see whether another has purged the entry. Neither was tried again.

**Tests.** `shard`: `TestForkBelowCheckpointExportsMergedEntries`, and the expected failure `TestArchiveExportsAppliedAndPurgedEntry`. Scenario `archive-drops-pending-entries`.
