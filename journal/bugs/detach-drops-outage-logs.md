# `site detach` drops the outage logs

**Found by** an independent tester (a model), before any release had outage logs.

A standby node is down, the primary is lost, and the standby is detached. The command read only replicas, so the confirmed commits of that node's shards were neither live nor exported.

Applying them would need the logs on the replica's machine, and only small reports travel between the steps. Each holder now spools its logs, and the new deployment merges them into
the reconciliation log. The plan warns that running the site first keeps them live.

**Tests.** `TestDetachmentExportsOutageLogs`, and the scenario `detach-drops-outage-logs`.
