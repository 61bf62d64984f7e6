# `node recover` marked the standby's last replica as stale, and reported the site as available.

**Found by** an independent tester (a model), on the operator's tools. With the primary and two of three standby replicas lost, the command succeeded, but reads and `promote --force` failed.

**Cause.** A standby always refilled a re-formed shard from the primary, and the command checked only for leaders.

**Fix.** On an operator's order, a survivor on the site's timeline keeps its rows, which are a prefix of the primary's. The command then asks whether the standby can be promoted. If not, it fails, or says that the primary is refilling it.

**Cost.** None. A survivor that is behind the replicated cut still cannot be promoted without the primary.

**Test.** `TestOrderedRecoveryKeepsRowsOfLastStandbyReplica`.
