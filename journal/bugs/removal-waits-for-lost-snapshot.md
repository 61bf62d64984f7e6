# `node remove` of a running and a dead standby node waited without end for a lost snapshot, with the lag limit lifted

**Found by** an independent tester (a model), on the fixes to status and snapshots. It was a regression of [the wait for snapshots](node-remove-drops-snapshot.md).

**Symptom.** The removal stayed at `waiting for the end of pinned snapshots`, reads of the snapshot got `UNAVAILABLE`, and the primary's loss window stayed unbounded.

**Cause.** The removal waited for the running node's part of the snapshot, although it had given up the dead node's part. The client kept renewing the pin, because a member that is down might have that part.

**Fix.** A removal waits only for a snapshot of which every shard may still exist. A member that is down counts with its last report, unless its disk is given up.
A restarted node announces the shards that it is still replaying as pending, so that its restart does not look like a loss.
Gateways are unchanged: they report the snapshot as expired once the dead node is no member.

**Cost.** A heartbeat field that earlier releases ignore. If the snapshot is whole without the dead node, the removal still waits for it, and the limit stays lifted meanwhile.

**Tests.** `sim`: `TestRemovalDoesNotWaitForSnapshotWithLostShard`. `control`: `TestRemovalWaitsForLastCopyOfSnapshot`, `TestRemovalWaitsWhileHolderOfSnapshotReplaysItsLog`.
`shard`: `TestRestartedNodeAnnouncesItsSnapshotWithoutGap`.
