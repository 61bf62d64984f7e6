# A shard on restored disks leaves a partial transaction if no standby can answer

**Found by** an independent tester (a model), on `node recover` and lost history.

**How it showed.** The three nodes of shard 0 were restored from copies that predate a commit of 64 rows, while two other nodes kept running. Without a standby, or after `standby suspend`,
the site served 51 of the rows, and `status --check` passed.

**Cause.** Only a standby's verdict or a recovery record starts a rollback. Without a standby the check of restored disks is waived, and the restored shard closes the timestamps that it has lost.

**Status.** Open.

**Test.** `restored-shard-splits-without-standby`, an expected failure.
