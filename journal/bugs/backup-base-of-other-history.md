# The continuous backup paired a standby's base with another history's log, and `restore` loaded a state that never existed

**Found by** an independent tester (a model), on earlier leads.

**Symptom.** The restored deployment lacked an acknowledged commit, and had a row of the abandoned history.

**Cause.** A primary with restored disks issues the same timestamps on the same timeline, and the base was compared only by those.

**Fix.** The site of the snapshot must have served the log past the snapshot, or accept the log's resume token, which has the shards' incarnations. Otherwise the base comes from the primary. The Go client got `WatchOptions.DisableFallback` and `ChangeBatch.FromStandby` for this.

**Failed attempt.** Always asking with a further feed starved the bases of two backups on one small node, whose streams take all its eight feeds.

**Cost.** Up to 10 s before the fallback.

**Tests.** The scenario `backup-base-of-other-history`. `continuous`: `TestTwoBackupsOfOneNodeGetBases`.
