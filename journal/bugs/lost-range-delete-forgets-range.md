# A lost range delete did not cover an older lost insert

**Found by** an independent tester (a model), on repeated failovers.

**Symptom.** One failover lost an insert, and a second one lost the deletion of its prefix. `apply --all --include-inserts` applied both entries, and the row stayed live.

**Cause.** The range's tombstone was lost with its commit, whose entry names only the rows that its timeline had.

**Fix.** The tombstone is still in the entry's chunks. Unless that entry is dismissed, an absent key in its range counts as deleted for the entries of earlier timelines, in listings and applies.
`purge` keeps an applied entry with a range tombstone while deletions are recorded.

**Cost.** A listing or apply of an earlier fork's entries also scans those of later timelines. The deletion's entry still does not show its range.

**Tests.** `TestLostRangeDeleteCoversInsertOfEarlierFork` and `TestDismissedRangeDeleteCoversNothing`.
