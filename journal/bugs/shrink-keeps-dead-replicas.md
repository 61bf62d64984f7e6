# A lower replica count kept dead replicas in place of live ones

**Found by** two independent testers (models), on node faults.

**Symptom.** With one node dead, `site set-replicas 2` never ended. From 5 to 3, it succeeded and kept the dead replica in six of ten shards, so the next death left three without a majority.

**Cause.** The plan dropped replicas by load alone. A leader removes no voter until most of its placement is current, which a dead node prevents in a group of one or two.

**Fix.** Before every step of any change, the control leader replaces a dead voter in the target by a live one that the target would drop. That also covers a node that dies after the plan.
A lower count plans no copy on a dead node. If a shard cannot move for lack of a majority, the command ends with that cause after 30 s.

**Cost.** A node that is down for a moment during such a change can end up with fewer replicas. Repeating the command balances them.

**Tests.** The scenarios `shrink-waits-for-dead-node` and `shrink-keeps-dead-replicas`, `TestLowerCountKeepsLiveReplicas` and `TestLowerCountWithoutMajorityAwaitsOperator`.
