# An expired recovery order let one replica replace a majority's commits

**Found by** an independent tester (a model), on the [limits of a recovery order](unused-recovery-order-splits-group.md).

**Symptom.** After `node recover --lost 2`, node 2 returned empty and the order expired. Later its disk was reverted, and it acknowledged a write with node 1.
Node 3 returned from a partition while node 2 was down, and rebuilt both. The shard had no leader, and another recovery rolled the write back.

**Cause.** `View.isGivenUp` read `LostNodes`, which only a restart or another order replaced. A node that had once been declared lost did not count as a possible holder of an entry whenever it was down.

**Fix.** `isGivenUp` uses the conditions of quorum recovery: the order is in force for the group, and the node has not been heard since.

**Cost.** After the order, a conflict of histories that depends on a lost voter waits until that node returns or is removed.

**Test.** `expired-order-overwrites-majority`.
