# Two reinitialized disks elected a lagging node, which served stale reads

**Found by** an independent tester (a model), on real processes with a witness.

**Symptom.** Nodes 1 and 2 commit while node 3 is down, and then get new disks and `init --node`. With the standby stopped, the site served node 3's old values under the witness's lease, on the same timeline.

**Cause.** An initialized replica has its predecessor's ID, and votes once all voters have reported their logs. That suffices only while some voter still has every committed entry.

**Fix.** `isInReinitializedMajority` withholds the votes of such replicas in a primary's shard that has run before. The shard has no leader until `node recover`, as with two empty disks, and the standby can be promoted.
Marking the node as restored when it adopts the site's state was rejected, because its replicas can vote before that.

**Cost.** At a site's first start, a replica can hear one voter before the first election and the other after it. If the leader stops before that replica has any entry, the shard waited for that node, [which has been fixed](first-start-waits-for-leader.md).

**Test.** `sim`: `TestReinitializedMajorityElectsNoLaggingReplica`.
