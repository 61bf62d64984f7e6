# After a switchover, the replica with the last copy of an acknowledged commit is deleted without an export

**Open.** **Found by** an independent tester (a model), on the fixes for rolled-back majorities.

**Symptom.** A majority is reverted in place while the intact node is down. That node returns after re-replication, a truncation of the log, a rolling restart and a switchover. Its commit is neither live nor exported.

**Cause,** from reading. `MayDiscard` returns at once in a standby site, although the replica's data is still a primary's. `mayReplace` in `multiraft/retention.go` has the same condition.

**Fix.** None has been tried yet.

**Test.** Scenario `switchover-deletes-diverged-replica`, an expected failure.
