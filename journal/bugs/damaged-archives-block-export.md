# With damaged archives on two replicas, the intact third never exported

**Found** as a lead by an independent tester (a model), on the commit archive.

**Symptom.** Both nodes kept stopping during the rejoin.

**Cause.** The leader exports, and a damaged segment stopped its node. The placement prefers the same nodes in each election.

**Fix.** An export reads segments without failing the engine. On damage the leader hands over to the next voter of the placement. Its node stops only if none takes over within 30 s, or at its third damaged export.

**Failed attempt.** The ordinary offer of the leadership, because a stale follower never counts as synchronized.

**Cost.** A node without an intact peer stops 30 s later. Segments are not combined across replicas: if each has some damage, an operator deletes a file.

**Test.** `shard`: `TestIntactReplicaExportsIfPreferredOnesAreDamaged`.
