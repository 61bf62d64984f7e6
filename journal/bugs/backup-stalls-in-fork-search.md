# After a promotion, the continuous backup stored nothing for 90 s while it searched for the fork

**Found by** an independent tester (a model), on the fixes to backups, snapshots and requests.

**Symptom.** The new chain began after 80 s instead of 2 s. This was a regression from recording lost commits.

**Cause.** It bisected timestamps with feed requests, and each for an expired position waited 5 s for the dead site.

**Fix.** `HISTORY_DIVERGED` names the fork, so one more request confirms it. The search by segments remains for restored disks.

**Cost.** The new fields `Error.fork_timestamp` and `client.Error.Fork`.

**Tests.** Scenario `backup-stalls-in-fork-search`.
