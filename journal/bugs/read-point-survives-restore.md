# A feed, a standby read and `WaitForStandby` accepted a read point that a restore had lost

**Found by** an independent tester (a model), on the clients and feeds.

**Symptom.** After a restore of both sites, a feed continued from a lost snapshot, `WaitForStandby` confirmed a lost commit, and one standby transaction read half of a transaction.

**Cause.** A continuation stood for its base timeline, and nothing recorded how much of that the restored disks had.

**Fix.** The continuation records the timestamp up to which the restored shards had every commit. A later read point of an earlier timeline is refused, and a standby ends its waiting reads when it enters the continuation.

Refusing every position before a continuation was rejected. It would also refuse kept ones after `standby suspend`, and mislead the backup's search for a fork.

**Cost.** One field, from deployment version 5. A commit from the last moments before the copies were taken can be refused although it was kept. An unnoticed revert records nothing.

**Tests.** Scenarios `read-point-survives-restore` and `standby-view-spans-restore`. `gateway`: `TestStandbyRefusesTimestampThatRestoreMayHaveLost`. `feed`: `TestReadPointAboveRestoreIsRefused`.
