# After a rollback and a forced promotion, the feed names a fork above a lost commit

**Found by** an independent tester (a model), on the fixes of backups and feeds.

**Symptom.** `Watch` correctly fails with `ErrHistoryDiverged`, but a consumer that reverts only to its `Fork` keeps a commit that the rollback lost.

**Cause.** `followForks` returns the fork without checking the token's proof.

**Fix.** The fork is [named only if the token's proof holds there](../missing-proofs.md#the-feeds-fork).

**Test.** The scenario `feed-fork-hides-rollback`.
