# `node remove` of a stopped standby node dropped its unexported lost commits without saying so

**Found by** an independent tester (a model), as a lead on the fixes to membership, and then shown on processes.

**Symptom.** A rejoined site with one replica was still exporting when a node stopped. `node remove` succeeded, and the commits that only that node had got no reconciliation entry.

**Cause.** The removal treated a standby's disk as a copy that the primary can refill. Lost commits exist nowhere else.

**Fix.** The control leader refuses to give up all replicas of a shard whose last report had lost batches. Without a report, it refuses while the primary still records tombstones for a fork, which it does at least until
it has every lost commit. `--force` gives the commits up. The command checks this before it lifts the lag limit.

**Failed attempt.** The command first asked the standby whenever a status named a control leader. A leader that has just lost its majority still does, so the removal of one of two nodes failed.
It now asks only if the primary counts unexported commits, and with a timeout.

**Cost.** A control leader without a report also refuses when the export has ended and entries are still pending, unless the command has learned from the primary that nothing is left. Shards that `rejoin --lost` has given up are exempt during that rejoin.

**Tests.** Scenario `removal-drops-unexported-commits`, and `TestRemovalGivesUpUnexportedCommitsOnlyWithForce`.
