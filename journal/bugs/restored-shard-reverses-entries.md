# After one shard's rollback across a timeline, `reconcile apply` applied a key's entries in reverse order

**Found by** an independent tester (a model), on the fixes to reconciliation.

**Symptom.** `apply --all` left the older value. This was a regression from the fix for sibling timelines.

**Cause.** The order group of every entry was capped by its fork, and the fork of a rollback can be several timelines old.

**Fix.** The cap applies only to a commit whose timeline is not an ancestor of the current one. The collector records that in the row.

**Cost.** Rows that an earlier release has merged lack the field, so their siblings stay in the order of their timestamps, as in that release.

**Tests.** `reconcile`: `TestRollbackOfOneShardAcrossTimelinesKeepsTheOrder`.

**Since then.** [No fork lies below a confirmed cut](../confirmed-cut.md), so that primary refuses its promotion, and the scenario is deleted.
