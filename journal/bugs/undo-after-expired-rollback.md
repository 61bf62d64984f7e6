# After a disk rollback whose change history had expired, `undo` wrote a row of the lost history

**Found by** an independent tester (a model), on the fixes to backups.

**Symptom.** "reverted 1 rows" for a row that the live history never had.

**Cause.** The feed reported the token as expired, which `undo` takes for not lost.

**Fix.** The feed reports it as diverged, as for [a reinitialized deployment](backup-follows-deployment-after-expiry.md).

**Cost.** None. The proof lasts for 1,024 incarnations of a shard.

**Tests.** `feed`: `TestExpiredTokenOfAnotherHistoryIsDiverged`. The scenario `undo-revives-lost-row`.
