# A diverged replica exported 16 MiB per minute to an idle shard

**Found by** `TestChoiceBetweenTwoMajoritiesExportsLargeHistory`, after a change to elections had shifted its schedule.

**Cause.** A leader accepts no page while it holds 16 MiB of lost batches. Those that the collector has discarded count until a checkpoint frees them, and an idle
shard checkpoints every 60 s. The exporting replica is rebuilt only afterwards, so its shard lacked a voter for that long. The test had passed only because of the checkpoint's phase.

**Fix.** A replica with 8 MiB of discarded batches checkpoints every 2.5 s.

**Options not taken.** Counting only live batches would leave the memory unbounded. A checkpoint for each refused page would repeat for as long as the collector is unreachable.

**Test.** `TestIdleShardFreesLargeDiscardedBatchesEarly`.
