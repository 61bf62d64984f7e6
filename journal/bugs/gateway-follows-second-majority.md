# A gateway read from a shard's rolled-back former majority

**Status.** Fixed. **Found by** the simulator, once a model had made `TestShardThatMovedInALostHistoryKeepsBothMajorities` replay its history again: 2 of its 4 seeds failed.

**Symptom.** A shard had moved off two nodes, which returned with older disks that no observer noticed. In the 200 ms before the fence, an intact node's scan missed an acknowledged row.
In the other seed, a prepare reached the former majority. Its vote counted once the rolled-back control group had published the old placement, so each majority had one part of the transaction.

**Cause.** A gateway took any node as a shard's leader that announced a higher term. [An earlier fix](second-majority-aborts-commit.md) ignored only the votes of nodes outside the placement.
`TestSplitShardServesNoStaleRead` passed because the observers noticed its revert.

**Fix.** A primary's gateway routes only to a possible host of the shard, and forgets a leader that a new state excludes.

**Cost.** A gateway whose state lacks a move waits for that state before it reads from the new leader, as it already did before it counted that leader's votes.

**What remains.** A rolled-back node that has heard of no later state still uses its own majority. That is the failure model's unnoticed revert.

**Tests.** `TestSplitShardServesNoStaleRead` with a hidden rollback, `TestGatewayForgetsLeaderOutsidePlacement`, and the sweep above.
