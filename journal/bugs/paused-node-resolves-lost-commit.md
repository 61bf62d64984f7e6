# A node that had missed the fence reported a lost commit through `Resolve`

**Found by** an independent tester (a model), on [the rule for paused nodes](paused-node-reads-lost-row.md).

**Symptom.** A node of the old primary was paused during a forced promotion over a working link. After the new primary had called an outcome permanently unknown, that node answered `committed`.

**Cause.** `Resolve` needs no lease, so the rule of the recent fetch skipped it too, and fenced shards answer its query.

**Fix.** `Resolve` reports a commit that the standby has not confirmed only if it arrived within 250 ms of a fetch that showed no fence, or after a later such fetch.

**Cost.** That answer waits while the control group has no leader. The transaction itself is decided without it.

**Tests.** Scenario `paused-node-resolves-lost-commit`, and `TestResolveReportsUnconfirmedCommitOnlyAfterRecentFetch` with a mutant.
