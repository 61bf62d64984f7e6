# After a refill and a switchover, `Resolve` forgot a commit's outcome in under 30 s

**Found by** an independent tester (a model), on history and failover.

**Symptom.** `Resolve` on the new primary answered that a recent commit was older than the shards' record of outcomes.

**Cause.** A standby learns outcomes from the change stream. A refill skips a part of the stream and copied only rows, so it raised the GC threshold to the rows' timestamp.

**Fix.** The source copies its GC threshold and the outcomes of its commits up to that timestamp, and serves them as the row diff's metadata. The standby stages them durably with the rows, and installs them as an ordinary chunk of outcomes. Without them, as from a primary of an earlier release, it raises the threshold as before. Earlier releases ignore the metadata and read the chunk, so no version gates this.

**Cost.** A refill transfers 32 bytes for each commit that the shard remembers. Both sides hold them in memory until it ends.

**Tests.** `TestRefilledStandbyKnowsRecentOutcomes` in `shard`, and the scenario `outcome-forgotten-after-refill`.
