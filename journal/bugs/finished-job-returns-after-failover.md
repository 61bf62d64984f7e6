# A failover revived a finished import, and the next import of that file wrote nothing but succeeded

**Found by** an independent tester (a model), on operators' tools.

**Symptom.** `job list` showed the finished job after a promotion. The next import printed `imported 1000 rows`, and none existed.

**Cause.** `Job.Finish` waited for the standby before the commit that removes the job's rows, and not after it.

**Fix.** It waits after the removal too. If only that wait fails, the error says that everything is written, because a repeated restore would find the deployment not empty.

**Cost.** One more standby lag at the end of each job.

**Tests.** Scenario `finished-job-returns-after-failover`.
