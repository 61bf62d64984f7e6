# With one address in `--endpoints`, `status --check` and `audit` silently omitted other nodes

**Found by** an independent tester (a model), on reports.

**Symptom.** `audit` printed that no command was recorded, and `status --check --strict` succeeded with a dead standby node.

**Cause.** These commands called only the given endpoints.

**Fix.** Status requests also go to the listed nodes of a site that has not replied. `audit` and `snapshot` ask every listed node. The status of the endpoint's own site still comes from the given nodes, so one node's view remains available.

**Cost.** Behind a load balancer that hides the nodes' own addresses, `status --check` fails, because the other site does not reply.

**Tests.** Scenario `endpoints-hide-other-nodes`.
