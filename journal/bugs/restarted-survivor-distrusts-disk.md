# A survivor that restarted during `node recover` cost intact shards their majority

**Found by** the simulator, in about one seed of 1,000 of `TestRecoveryKeepsTransactionsWhole`.

**How it showed.** A shard with one lost node and two intact disks stayed without a leader, or was re-formed after the fork. The second fork then rolled back the new timeline, and exported prepares with an unknown outcome.

**Cause.** Every node that started after the control group was re-formed took itself for one that the command had given up, and distrusted its replicas.

**Fix.** The site's state lists the nodes that any recovery has declared lost, and only those distrust their disks. A control leader that has no order lists all nodes.

**A lost node that runs again.** Its replica can be a group's best survivor, because it answers surveys. It got no order, so nobody re-formed the group. The command now sends it one as soon as it has a control leader.
Ignoring its replica was rejected: an overlapping command without `--lost` would let two replicas re-form the group.

That was not enough for [the control group's replica](recover-omits-running-lost-node.md).

**Tests.** `TestSurvivorThatRestartsDuringRecoveryKeepsItsVotes`, with a mutant, and `TestRecoveryOrderReachesActiveLostNode`.
