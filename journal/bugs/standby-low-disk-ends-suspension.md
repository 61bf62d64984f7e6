# A suspension ended while the standby's lack of disk space still refused puts

**Found by** an independent tester (a model), on the standby's stalls.

**Symptom.** An operator suspended a standby that was below `min_free_disk`. After a link outage of 7 s, the limit returned, and puts were refused again.

**Cause.** That of [the missing automatic suspension](standby-low-disk-defeats-auto-suspension.md): the node took the stream, so it counted as caught up.

**Fix.** `hasStandbyCaughtUp` is false while a shard reports the shortage. The control leader keeps a shard's last value until a new shard leader has an acknowledgment, so an election does not end the suspension.

**Cost.** A lifted limit stays lifted until the node has space, even after `standby resume`, which says so.

**Tests.** `TestSuspensionOutlastsLowStandbyDisk` and `TestStandbyDiskShortageOutlastsShardElection`.
