# After `node recover`, `node remove` of a stopped standby node dropped the last copy of lost commits

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** A standby node was down while `node recover` took the primary below the standby's cut. Its removal needed no `--force`, and only 30 of 40 acknowledged commits got an entry.

**Cause.** A standby with a leaderless shard cannot follow the new timeline. Both sites then counted no lost commits, because no shard had forked yet.

**Fix.** Until the standby has followed, its control leader takes every shard to hold lost commits. The command compares the sites' timelines itself, because the standby may not have heard of the fork,
and sets `Force` only if the primary has a visible cut. The primary counts the shards of such a standby as unreported, so the `reconcile` commands warn.

**Cost.** In that state the removal needs `--force` even if the node stopped below the fork.

**Tests.** `removal-before-standby-forks` and `TestRemovalDistrustsReportsFromBeforeAnAwaitedFork`.
