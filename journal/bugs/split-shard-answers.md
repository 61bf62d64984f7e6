# The rolled-back majority of a split shard answers clients

**Fixed** by [observers](../observers.md): the reverted nodes elect no leader, which ends both symptoms. **Found by** the simulator, in 3 of 150 seeds of `TestShardThatMovedInALostHistoryKeepsBothMajorities`. It has not been reproduced on processes.

**How it shows.** A shard moves off two nodes. Their disks are reverted in place, and they elect a leader while they are cut off. When they reconnect, gateways use that leader.
Until about the time of the fence, a repeat of an acknowledged commit is reported as aborted or commits again, and a read can miss it.

**Cause.** The new leader has the higher term. It deposes the intact leader, which is a voter in both configurations, and gateways follow it. The split is noticed about 100 ms later.

**Attempt.** A gateway ignored a leader outside the placement while it had an active one inside. That fixed the scripted read through an intact node, but 4 of 150 seeds still failed,
because the intact leader is deposed. A rolled-back node's gateway also has the old placement. A fix probably has to keep a leader from serving until the control group has confirmed its voters.

**Test.** `TestSplitShardServesNoStaleRead`, and `TestRevertedFormerMajorityElectsNoLeader`, which has replaced that sweep and checks all promises.

**A second symptom.** In 1 of 650 seeds, both majorities elected a leader in the same term after the fence, because they learn each other's terms through the shared voter.
A replica of the rolled-back majority was then rebuilt as diverged, although no operator had chosen a majority. It exported its commits first.
