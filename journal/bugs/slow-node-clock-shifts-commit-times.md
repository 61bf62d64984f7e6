# One primary node with a slow clock backdated every commit, so `undo` deleted later rows

**Found by** an independent tester (a model), on the change feed and backups.

**Symptom.** With one of three clocks 10 s slow, an undo of a window without commits deleted a row that was created 7 s after it.

**Cause.** The feed dates a timestamp by the lowest sample of any shard's leader.

**Fix.** Epoch responses carry the control replicas' clocks. Each gateway bounds their offsets, and corrects its node's samples by the least amount that agrees with the median. A median in the feed would not help if one node leads most shards, nor the loss window and reconciliation entries.

**Cost.** Three added fields in an epoch fetch, which older releases ignore. The correction needs three clocks.

**Tests.** `gateway`: `TestFreshEpochHasTheTimeOfMostClocks`. `shard`: `TestCommitTimeIncludesTheClockCorrection`. The scenario `slow-node-clock-shifts-commit-times`.
