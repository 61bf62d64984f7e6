# With the lag limit lifted, a refill stopped the primary's large writes.

**Found by** an independent tester (a model), on failover. An import of 16 MB had not finished after 40 s, and `status` reported throttling.

**Cause.** A leader kept the commits that its standby had not received until the deltas used 75% of their budget. Large writes are refused just below that share, so they never reached it.

**Fix.** Above half of the budget, the stream holds checkpoints back only while writes of every size are accepted.

**Cost.** With a small memory budget, a standby that is catching up needs a refill sooner.

**Test.** `TestStreamHoldsCheckpointsOnlyWhileWritesOfAnySizeAreAccepted`.
