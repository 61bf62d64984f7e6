# A rolled-back second majority aborted a repeated prepare that the other had accepted

**Status.** Fixed. **Found by** `TestShardThatMovedInALostHistoryKeepsBothMajorities`, seeds 100013, 100040, 100083 and 100136 at 2587ef16.

**Symptom.** Before the site had fenced itself, a client got `aborted` for a transaction that had committed.

**Cause.** A gateway [ignored the aborts](second-majority-aborts-commit.md) of a node that the shard has left only in answer to a query. A prepare can be a repeat too.

**Fix.** It ignores all votes of such a node, in every phase (H8). Ignoring only aborts left a transaction with two commit timestamps (seed 110503 at 957f7159).

**Test.** `TestVoteOfSecondMajorityDecidesNothing`. The four seeds pass at 2587ef16 with this fix.
