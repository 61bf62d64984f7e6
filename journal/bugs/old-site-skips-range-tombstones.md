# `reconcile apply` trusted range tombstones that a primary at version 4 had not written

**Found by** an independent tester (a model), on upgrades.

**Symptom.** After a forced finalization and two failovers, a client deleted a prefix on a primary that still ran 4ec7aff2. After that site's upgrade, `apply --all --include-inserts` inserted a lost row under the prefix.

**Cause.** The apply read `has_range_tombstones` only from the timeline of the entry's fork. A site at version 4 inherits that flag, but records no ranges.

**Fix.** Every timeline that begins at version 5 has the flag, and it counts only if all later timelines have it too. A promotion and a detachment use the same rule before they trust a recording's end marker.

**Cost.** After such a history, inserts need their IDs.

**Test.** `failover`: `TestRangeTombstonesNeedVersion5OnEveryLaterTimeline`.
