# After a rollback and a forced promotion, the feed names a fork above a lost commit

**Open. Found by** an independent tester (a model), on the fixes of backups and feeds.

**Symptom.** `Watch` correctly fails with `ErrHistoryDiverged`, but a consumer that reverts only to its `Fork` keeps a commit that the rollback lost.

**Cause.** `followForks` returns the fork without checking the token's proof.

**Why it is open.** The proof covers the token's position, whose history the site lacks. It holds at the fork only if no leader changed in between, so requiring it would withhold `Fork` after ordinary promotions too. The backup accepts that cost. A complete fix needs a token with each shard's chain of leaderships, and was not built.

**Test.** The scenario `feed-fork-hides-rollback`, an expected failure.
