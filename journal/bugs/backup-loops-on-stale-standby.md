# The continuous backup never took a base while the standby was far behind

**Found by** an independent tester (a model), on the change feed and backups.

**Symptom.** "change history expired" every 19 s, although the primary was healthy.

**Cause.** Each new chain started at the standby's old cut, which the primary's history no longer reached.

**Fix.** A chain starts at the primary's present, if the primary serves. Only then does the feed prefer the standby.

**Cost.** None.

**Tests.** The scenario `backup-loops-on-stale-standby`.
