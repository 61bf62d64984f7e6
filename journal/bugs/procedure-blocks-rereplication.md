# A node that died during a membership change stopped both that change and automatic re-replication

**Found by** an independent tester (a model), on operations.

**Symptom.** 50 s after node 3 died during `node remove 5`, with a delay of 10 s, six of ten shards had two replicas and the removal still waited.

**Cause.** The change waited for every node of its target, and re-replication was off while an operator's procedure ran.

**Fix.** After `rereplication_delay`, the control leader plans the same procedure again without the dead node. If that needs a node that is being removed,
the removal fails with this cause, and the replicas are rebuilt there.

**Cost.** None in speed or format. Where re-replication is impossible or off, the change still waits, and names the node.

**Tests.** `TestRemovalContinuesWithoutDeadNodeOrIsGivenUp`, and `TestRemovalFinishesAfterAnotherNodeHasDied` in the simulator.
