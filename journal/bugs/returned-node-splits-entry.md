# After a node named by `rejoin --lost` had returned, a transaction stayed two incomplete entries

**Found by** an independent tester (a model), on the fixes to reconciliation.

**Symptom.** About 20 transactions had two entries each, and `apply --all` refused 888 of 2,939 entries.

**Cause.** An undecided prepare is filed under its fork, and a decided part under the commit timestamp. Nothing joined them.

**Fix.** The summary's scan finds such pairs, and one transaction per pair moves the undecided rows to the decided entry, unless the first was dismissed or the second purged.
`list`, `export`, `apply --all` and the lookup of a transaction ID request the summary first.

**Rejected.** Joining in the collector needs an index from transaction to entry, or a scan of the log per batch, because either part can come first.

**Cost.** The summary can write, as a read repair. The undecided entry's ID disappears. A caller of the API that never requests the summary still sees two entries.

**Tests.** `reconcile`: `TestUndecidedPartJoinsTheEntryOfItsCommit`, `TestJoinKeepsDismissalOfUndecidedPart`.
