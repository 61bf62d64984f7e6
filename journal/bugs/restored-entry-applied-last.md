# After a restore, `reconcile apply` applied a key's older entry last

**Found by** an independent tester (a model), on recorded histories.

**Symptom.** A pending entry from a backup and a later entry of the new deployment wrote one key. `list` showed the restored one last, and `apply --all --overwrite` left its value.

**Cause.** Entries were ordered by the timestamps in their IDs, and a new deployment starts its timestamps again.

**Fix.** Restored entries, which have no fork, precede all others. An apply scans for them first. The log's summary says whether the IDs are out of commit order,
and only then do `list`, `export` and `--all` read the log twice and sort it. New IDs would have orphaned the marks, and would not have helped logs that are already restored.

**Remaining.** Entries that were restored from two successive deployments were still ordered by their timestamps, until [another fix](two-restores-reorder.md).

**Cost.** An apply by ID scans the whole log once more, and `export` and `--all` count it first.

**Tests.** `reconcile`: `TestRestoredEntryPrecedesEntriesWithLowerTimestamps`, `TestRestoredEntryIsExportedAndAppliedFirst`.
