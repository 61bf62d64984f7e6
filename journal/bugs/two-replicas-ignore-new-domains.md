# A site with two replicas did not move them apart when it got failure domains

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** After a rolling restart with `failure_domain` on six nodes, shards kept both replicas in one rack.

**Cause.** One planner moves replicas off dead nodes and across domains. It skipped sites with fewer than three replicas, because a group of two that has lost one cannot add another. That reason does not apply to domains.

**Fix.** A site with two replicas spreads them while all nodes that host replicas are alive. It still moves nothing off a dead node.

**Cost.** None.

**Tests.** Scenario `two-replicas-ignore-new-domains`, and `TestTwoReplicasSpreadOnlyWhileTheirNodesWork`.
