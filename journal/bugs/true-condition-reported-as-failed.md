# A failed commit named a true condition instead of its exceeded bound

**Found by** an independent tester (a model), on recorded histories. 4ec7aff2 has it too.

**Symptom.** A commit had a true condition on one shard. On another, it deleted a counter and added more than the Add's maximum. The error named the condition in 1,688 of 4,509 commits, without any fault.
The abort was right, but its reason came from before an acknowledged write.

**Cause.** A shard waited for the fresh epoch only if a bounded Add read its stored value. After a Delete or Put it reads none, so the refusal had a stale timestamp, at which the conditions were then checked (C9).

**Fix.** Every shard that can refuse a bound waits for that epoch (`markLateShards`). The tester's probe then had no wrong error in 552 commits, against 52 of 499. With a Put, it had none in 502, against 71 of 529.

**Cost.** Only commits that always fail are affected, so it does not matter that a gateway of 4ec7aff2 selects other late shards for them.

**Test.** `TestShardThatRefusesBoundAfterOverwriteIsLate`.
