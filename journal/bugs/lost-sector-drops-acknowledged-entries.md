# A sector lost from the log's last second dropped acknowledged entries without an error

**Found by** an independent reviewer (a model), on the documented guarantees.

**Symptom.** After a crash, the log opened without an acknowledged entry whose frame had a zeroed sector. The node then voted as if it had never had the entry.

**Cause.** The manifest recorded the synced size once a second. A damaged frame above that size could not be told from a torn write.

**Fix.** The writer records the size after each frame's sync, and before its callbacks. Writing both at once was rejected, because a torn frame would then look like damage.

**Cost.** Two syncs per frame instead of one. [The runs so far](../cost-of-version-3.md) were too noisy to show its latency. The format is unchanged.

**Tests.** `wal`: `TestLostSectorOfAcknowledgedFrameIsCorruption`, `TestTruncationOfRecordedFramesIsCorruption`.
