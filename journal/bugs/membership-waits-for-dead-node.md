# Without re-replication, a membership change waited for a dead node without a limit

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** With `rereplication_delay = "0s"`, node 3 of five died just before `node remove 5`. The command had neither ended nor failed after 90 s.

**Cause.** The plan gave some of the leaving replicas to node 3. Only re-replication redirected a running change, and it is off with that setting or with fewer than three replicas.

**Fix.** In such a site, the control leader gives the copies that are planned for a node to others once it has been dead for 30 s. The dead node keeps the replicas that it has, as the setting asks.
If no other node may take them, or the dead node is the one being added, the procedure reports that it awaits an operator. The command then fails with the cause, and the change continues when the node returns.

**Cost.** The site stays unbalanced after the node has returned, until the next membership change or `site set-replicas`.

**Tests.** Scenario `membership-waits-for-dead-node`, `TestStalledChangeCopiesNothingToDeadNode` and `TestStalledChangeWithoutOtherNodeReportsObstacle`.
