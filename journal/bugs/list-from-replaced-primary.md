# `reconcile export` and `list` answered from a replaced primary at random, with an empty log

**Found by** an independent tester (a model), on failover.

**Symptom.** 12 of 20 runs succeeded with none of the 9 pending entries.

**Cause.** `ConnectToSite` took the first available node with the role, without comparing timelines.

**Fix.** Unless the caller names the site, it also waits for the other site, and rejects a site whose timeline another reply has as an ancestor. A job likewise no longer takes a replaced primary's lifted limit as a reason not to wait.

**Cost.** One round trip to the other site, or 2 s if it is silent.

**Tests.** Scenario `list-from-replaced-primary`.
It sets `outage_log` to zero: with [outage logs](../outage-logs.md) the cut passed the killed node, all 12 commits survived, and there was no entry to list.
