# A shard on restored disks left a partial transaction if no standby could answer

**Found by** an independent tester (a model), on `node recover` and lost history.

**How it showed.** The three nodes of shard 0 were restored from copies that predate a commit of 64 rows, while two other nodes kept running. Without a standby, or after `standby suspend`,
the site served 51 of the rows, and `status --check` passed.

**Cause.** Only a standby's verdict or a recovery record starts a rollback. Without a standby the check of restored disks is waived, and the restored shard closes the timestamps that it has lost.

**Fix.** If only some shards are on restored disks, the site serves nothing, `standby attach` refuses, and `standby suspend` needs `--allow-partial-transactions`.
Without a standby, the control leader waives the check by itself once every shard has a leader, and none or all of them are restored.

Copies of all shards that differ in age are [a bug of their own](restored-site-splits.md).

**Cost.** Copying the current disks of only some shards' majorities needs the flag too, unless a standby checks them. Without a standby, restored nodes may wait for a leader of every shard. Below deployment version 3 nothing changes.

**Tests.** `restored-shard-splits-without-standby` and `TestNothingWaivesTheRestoreOfSomeShards`. [`site detach`](../detach.md) has since replaced the flag.

One control run of the scenario, at a load average near 350, served no scan within 60 s of the waiver. Fifteen further runs passed, and the cause is unknown.
