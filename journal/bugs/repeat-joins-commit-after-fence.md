# A replaced primary acknowledged a repeat that joined a running commit

**Found by** an independent tester (a model), on fixes to the links.

**Symptom.** A node sent a prepare and was paused. The standby was promoted without that commit. After the new primary's first commit, the caller repeated its request at the paused node, which resumed and acknowledged it.

**Cause.** A promotion does not wait for the lease of a drained fence, so a call needs an epoch or a vote from after its arrival. The repeat joined the first call's transaction, whose vote [counted as new](deposed-leader-repeats-vote.md) although it was older than the repeat.

**Fix.** A call that has joined a transaction fetches an epoch before it acknowledges, unless it has fetched one already. The exemption from the lease wait remains, and causes [an open bug](paused-node-reads-lost-row.md).

**Cost.** One epoch fetch for such a call.

**What remains.** By reading, a shard's leader has the same flaw for another gateway's prepare that joins a vote in replication. Setting `is_repeated` for the inquirers in `ObserveStatus` closes it, but three simulator tests then failed, so that change is left out. `TestPromotionAfterRecoveryKeepsNothingThatWasExported` and `TestRecoveryBesideWitness` broke P8 on seed 6, and `TestForcedRemovalEndsStalledEvacuation` failed in its setup on seed 1. The causes are unknown.

**Tests.** `TestJoinedRepeatIsNotAcknowledgedAfterFence` in `gateway`, with its mutant. `TestVoteForJoinedPrepareIsRepeated` in `shard` is an expected failure.
