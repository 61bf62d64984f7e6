# A replaced primary acknowledged a commit that reached it twice

**Found by** the simulator: `TestChangeFeeds`, seed 206, during the fixes to a node's start.

**Symptom.** A paused gateway resumed after the new primary's first commit, with a valid lease and without the fence. It acknowledged a commit that another gateway had made above the fork.

**Cause.** A gateway fetches an epoch, which shows the fence, only if it learns an outcome from a query. A fenced shard also repeated its vote for a second prepare.

**Fix.** A fenced shard refuses that prepare, so the gateway queries.

**Test.** `shard`: `TestFencedShardRefusesRepeatedPrepare`.
