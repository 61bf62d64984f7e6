# `site detach` drops the outage logs

**Found by** an independent tester (a model), before any release had outage logs.

A standby node is down, the primary is lost, and the standby is detached. The command read only replicas, so the confirmed commits of that node's shards were neither live nor exported.

Applying them would need the logs on the replica's machine, and only small reports travel between the steps. Each holder now spools its logs, and the new deployment merges them into
the reconciliation log. The plan warns that running the site first keeps them live.

**Tests.** `TestDetachmentExportsOutageLogs`, and the scenario `detach-drops-outage-logs`.

## A second detachment dropped their pages

**Found by** another tester (a model). The standby was detached read-only, and then again with `--allow-unreported-loss`, as the runbook says. If its nodes had not run in between,
11 of 30 confirmed commits were neither live nor exported. `Convert` deleted every spooled page, because only a second majority had written pages when it was designed.

It now deletes only the pages whose batches are marked as diverged, and damaged ones, and warns of exactly those. New pages are numbered after the kept ones.

**Test.** The scenario `second-detach-drops-outage-logs`.
