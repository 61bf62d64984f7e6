# A standby that was low on disk space stopped puts in spite of `auto_suspend_delay`

**Found by** an independent tester (a model), on the standby's stalls.

**Symptom.** With a witness and `auto_suspend_delay = 2s`, one standby node fell below `min_free_disk`. Puts to its shards were refused until an operator acted.

**Cause.** A regression of [the fix for deletes](full-standby-refuses-deletes.md). The node kept taking the stream, so the cut advanced, and the control leader saw no stall. Only the shard leaders knew that they refused puts.

**Fix.** A primary's shard leaders report the flag that makes them refuse. While any has it, the stall timer runs, and the standby has not caught up.

**Cost.** One field in `ShardReport`. Puts are refused for the delay. After the suspension, they can fill the node's disk until it takes no deletes.

**Test.** `TestLowStandbyDiskStartsAutoSuspension`.
