# Just after a start, `rejoin --dry-run` said that a site with lost commits had its last commit at 0.0

**Found by** an independent tester (a model), on the leads of other testers.

**Symptom.** The plan implied that nothing was lost. The rejoin itself exported the commit.

**Cause.** The message used the shards' last commit before they had reported it.

**Fix.** The plan names it only once every shard has reported.

**Cost.** None.

**Tests.** `failover`: `TestRejoinPlanNamesNoUnreportedCommit`.
