# After both sites had been promoted, the abandoned timeline's entries were ordered after later commits

**Found by** an independent tester (a model), on the fixes to reconciliation.

**Symptom.** `apply --all --overwrite` left the older value. If the older entry had been applied first, the newer one was refused for good, which was a regression.

**Cause.** The sorter and the receipts compared raw timestamps, and the kept timeline's epochs can stay below its sibling's.

**Fix.** A position is an order group and a timestamp. The group is the commit's epoch stripe, capped below every timeline that began at or after the entry's fork.
It depends only on the entry. One scan finds the range of IDs of each group, and the groups are then read in turn.

**Rejected.** Raising the kept timeline's epochs would make the sibling's transaction IDs look like its own, and would not help existing logs.
Wall times come from different clocks, and the primary's history has no start time for the sibling. Ordering by fork would misorder one timeline's commits after a rollback.

The cap first applied to every entry, which [reversed the order after a rollback](restored-shard-reverses-entries.md).

**Cost.** One more scan of the entries of each request to apply. Entries have the field `order_group`, and receipts two more fields.

**Tests.** `reconcile`: `TestEntryOfAbandonedSiblingPrecedesLaterLossesOfKeptTimeline`. Scenario `sibling-entry-applied-last`.
