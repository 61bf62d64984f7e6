# A replaced primary acknowledged a repeat that joined a running commit

**Found by** an independent tester (a model), on fixes to the links.

**Symptom.** A node sent a prepare and was paused. The standby was promoted without that commit. After the new primary's first commit, the caller repeated its request at the paused node, which resumed and acknowledged it.

**Cause.** A promotion does not wait for the lease of a drained fence, so a call needs an epoch or a vote from after its arrival. The repeat joined the first call's transaction, whose vote [counted as new](deposed-leader-repeats-vote.md) although it was older than the repeat.

**First fix.** A call that had joined a transaction fetched an epoch before it acknowledged. A shard's leader had the same flaw for another gateway's prepare that joins a vote in replication.
Marking that vote as repeated made three simulator tests fail: `TestPromotionAfterRecoveryKeepsNothingThatWasExported` and `TestRecoveryBesideWitness` failed [a wrong check of P8](uncommitted-tail-measured-from-prepare.md) on seed 6, and `TestForcedRemovalEndsStalledEvacuation` failed in its setup on seed 1, for an unknown reason.

**Fix.** [Every call needs a recent fetch](paused-node-reads-lost-row.md), and the promotion waits for that to expire. The age of a vote then does not matter, so the first fix is deleted.

**Test.** `TestVoteFromBeforeMissedFenceAcknowledgesNoRepeat` in `gateway`, with its mutant. It replaces the tests of the marks.
