# A plain switchover ended a promoted site's wait for replicas

**Found** by an independent tester (a model), on the commit archive and the wait for replicas.

**Symptom.** A promoted site waited for 3 replicas, and its standby had one. `switchover` succeeded without a flag, and one lost disk then lost an acknowledged commit.

**Cause.** The precondition compared the standby's count with the primary's current count, not the awaited one. A new timeline ends the wait.

**Fix.** It compares with the higher of the two.

**Cost.** Such a switchover needs `site set-replicas` on the standby, or `--allow-fewer-replicas`.

**Tests.** Scenario `switchover-ends-replica-wait`. `failover`: `TestSwitchoverDuringReplicaWaitRequiresAwaitedCount`.
