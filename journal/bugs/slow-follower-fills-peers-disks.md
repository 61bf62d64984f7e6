# A slow follower filled the disks of the healthy nodes

**Found by** an independent tester (a model), on node faults.

**Symptom.** One follower's log writes took 2 s. The other nodes' logs grew until their free space was below `min_free_disk`, and they refused writes.

**Cause.** A leader held its log for any follower that advanced at all, and ignored that hold only once space was low.

**Fix.** Beyond `log_retention`, holds end once the log is larger than the space that remains above `min_free_disk`. The follower then gets a row diff.

**Option not taken.** Ending every hold at `log_retention`. A long row diff would then never join up with the log.

**Cost.** A copy starts again if the writes during it exceed both limits.

**Tests.** The scenario `slow-follower-fills-peers-disks`, and `TestLogHoldTakesAtMostHalfOfTheSpareSpace`.
