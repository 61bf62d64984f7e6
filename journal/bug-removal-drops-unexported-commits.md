# `node remove` of a stopped standby node dropped its unexported lost commits without saying so

**Found by** an independent tester (a model), as a lead on the fixes to membership, and then shown on processes.

**Symptom.** A rejoined site with one replica was still exporting when a node stopped. `node remove` succeeded, and the commits that only that node had got no reconciliation entry.

**Cause.** The removal treated a standby's disk as a copy that the primary can refill. Lost commits exist nowhere else.

**Fix.** The control leader refuses to give up all replicas of a shard whose last report had lost batches. Without a report, it refuses while the primary still records tombstones for a fork, which it does at least until
it has every lost commit. `--force` gives the commits up. The command checks this before it lifts the lag limit.

**Cost.** A control leader without a report also refuses when the export has ended and entries are still pending. Shards that `rejoin --lost` has given up are exempt during that rejoin.

**Tests.** Scenario `removal-drops-unexported-commits`, and `TestRemovalGivesUpUnexportedCommitsOnlyWithForce`.
