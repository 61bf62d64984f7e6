# A survivor that restarted during `node recover` cost intact shards their majority

**Found by** the simulator, in about one seed of 1,000 of `TestRecoveryKeepsTransactionsWhole`.

**How it showed.** A shard with one lost node and two intact disks stayed without a leader, or was re-formed after the fork. The second fork then rolled back the new timeline, and exported prepares with an unknown outcome.

**Cause.** Every node that started after the control group was re-formed took itself for one that the command had given up, and distrusted its replicas.

**Fix.** The site's state lists the nodes that any recovery has declared lost, and only those distrust their disks. A control leader that has no order lists all nodes.

**What remains.** From one trace: if a group needs a distrusted disk, a learner on a lost node can be its best survivor. That node gets no order, so nobody re-forms the group.

**Test.** `TestSurvivorThatRestartsDuringRecoveryKeepsItsVotes`, with a mutant.
