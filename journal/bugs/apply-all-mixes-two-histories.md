# `reconcile apply --all` applied conflicting commits of two histories

**Status.** Fixed from deployment version 4, and for [an unnoticed revert](failback-before-merge-mixes-histories.md) from version 5. **Found by** a test of the runbook "Repair lost history" on real processes.

**Symptom.** The standby had received a conditional booking above its cut. The primary was restored from copies, and booked the same berth again.
The repair exported both, and `apply --all` applied both.

**Cause.** Both entries had one timeline and one epoch stripe, so the second was assumed to have seen the first.

**Fix.** Entries count as one history only if their forks are equal too. The restored primary's entries have [the common timestamp](apply-all-overwrites-after-lost-history.md) as their fork.
A purged entry has no fork, so it blocks every entry with `follows_lost_history`. Shards differ in their common timestamps, so two entries of the restored primary can need a review that a proof would spare.

If the copy is newer than the standby's cut, the forks are equal. So a rejoining site also keeps the continuations that the other one lacks, and their entries name them as their timeline.

A memory snapshot from above the cut starts no continuation, and no rollback follows. If the promotion knew of the lost history, the collector gives the other site's batches
a common timestamp just below the fork. Their entries on absent keys then need a review too.

**Wrong guess.** The comparison alone changed nothing: a pass did not remember applied entries while all had one timeline. That test now uses the same origin.

**Tests.** The scenario `apply-all-mixes-two-histories`, `TestEntryOfSecondHistoryDoesNotFollowAppliedEntryOfFirst`, `TestEntryOfAbandonedContinuationDoesNotFollowAppliedEntry`,
`TestEntryOfRevertedPrimaryDoesNotFollowEntryOfStandby` and `TestRejoinKeepsContinuationThatOtherSiteLacks`.
