# A standby node behind a forwarded link blocked promotions

**Found by** an independent tester (a model), on fixes to the links.

**Symptom.** Each primary node lost its link to a different node of a one-copy standby. Writes continued with little lag, but `switchover` and `promote --force` were refused while the primary ran, and `status` advised removing a healthy node.

**Cause.** A standby node counted only a direct reply of the primary's control leader as contact. Its shards therefore got outage logs, which end only when it has contact again.

**Fix.** The probe that sets up a [route](three-cross-site-links-stop-writes.md) counts as contact too. A primary's node sends it only through a peer that gets the standby node's replies, so it proves both directions.

**Regression.** The standby node's [own route](restart-beside-running-standby-node.md) could start first and replace the primary's, which then sent no such probe: 3 of 12 seeds kept their logs. The primary's route now outranks it.

**Cost.** A standby node that loses the primary altogether keeps its contact for up to 1 s longer, if such a route led to it. In a standby with three replicas, a node behind a route keeps its leaderships.

**Tests.** The scenario `forwarded-standby-never-promotable`, and `TestStandbyBehindRoutesNeedsNoOutageLog`.
