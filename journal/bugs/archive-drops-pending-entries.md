# A fork below the checkpoint dropped pending reconciliation entries

**Found by** a model, from reading the code, and then reproduced on processes.

**Symptom.** A site was restored from an old copy and promoted. After the other site had rejoined, an acknowledged commit for which it had a pending entry was neither in the data nor in the log.

**Cause.** The commit archive omits merges, because a source keeps its batch until the standby has confirmed the merge. But an archive can cover confirmed commits: a restarted primary archives all
since its last checkpoint. An export whose archive had no gap read no rows. An export of rows included entries only after a rollback, not after a promotion.

**Fix.** Every export of a base, also that of a diverged replica, ends with the log's rows that changed after the fork. The archive's format and size are unchanged.

**Cost.** Such an export reads the lists of changed keys, and takes at least one more page. Entries whose batches are still at their source are merged twice.

**Second fix.** An entry that was merged, applied and purged above the fork had no row, and the archive omitted all three commits. It now keeps merges and purges, as an export from the log does.
Merges alone would have revived the values of a dismissed and purged entry. The cost is the one that [had ruled this out](lifted-limit-exports-rows.md): a rejoin adds the
old primary's lost commits to the new one's archive, beyond its limit, until the standby has caught up.

**Tests.** `shard`: `TestForkBelowCheckpointExportsMergedEntries` and `TestArchiveExportsAppliedAndPurgedEntry`. Scenarios `archive-drops-pending-entries` and `full-archive-blocks-rejoin`.
