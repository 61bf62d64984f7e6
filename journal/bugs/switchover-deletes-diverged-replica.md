# After a switchover, the replica with the last copy of an acknowledged commit was deleted without an export

**Found by** an independent tester (a model), on the fixes for rolled-back majorities.

**Symptom.** A majority was reverted in place while the intact node was down. That node returned after re-replication, a truncation of the log, a rolling restart and a switchover. Its commit was neither live nor exported.

**Cause.** `MayDiscard` and `receiveLogTruncated` took every replica in a standby site for a copy of the other site, although this one's data was still a primary's.

**Fix.** The replica's own applied role, and its unmerged lost batches, decide whether it exports before a deletion or a row diff.
A join request also names the replica's last 32 term ends. Two histories can reach the same term, and the leader would otherwise add the replica as a learner with a matching log.

**Cost.** The field `term_ends` in `JoinRequest`, which earlier releases ignore. A standby shard has one replica fewer until the export ends.

**Tests.** `switchover-deletes-diverged-replica`, `TestDivergedReplicaExportsItsCommitsAfterSwitchover`, and `divergence_leader` in `multiraft/recovery`.
