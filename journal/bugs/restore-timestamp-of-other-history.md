# After a disk rollback, `restore --to timestamp:N` silently restored another history, without commit N

**Found by** an independent tester (a model), on the change feed and backups.

**Symptom.** Exit code 0, and a state of the later history.

**Cause.** Restored disks issue the same timestamps again, and the newest base that covered N won.

**Fix.** A timestamp that two periods cover is refused with both periods, as is such an `undo --from`. While two periods overlap, any other timestamp must name a logged commit, because the abandoned history's last commits may not have reached the log.

**Cost.** The operator passes a time instead.

**Tests.** `backup`: `TestTimestampOfTwoHistoriesIsRefused`.
