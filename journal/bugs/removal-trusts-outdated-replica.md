# `node remove` without `--force` dropped lost commits if a shard's survivor was outdated

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** One replica had missed the commits that a failover lost. During the rejoin, the other two stopped before their export and were removed. Only 52 to 56 of 60 commits got an entry.

**Cause.** The check covered only shards with all voters on the removed nodes. Commits are durable only on a majority, and the removal recovers the quorum from any survivor.

**Fix.** It also covers every shard without a live leader that has a replica on those nodes. That includes a survivor with an empty disk.

**Cost.** While such a shard may hold lost commits, the removal needs `--force` even if its survivor is current.

**Tests.** `removal-trusts-outdated-replica` and `TestRemovalTrustsOnlySurvivorsWithALeader`.
