# One damaged block on a leader blocked a replica's rebuild, and the leader kept running

**Found by** an independent tester (a model), on storage.

**Symptom.** A node with an empty disk retried the same source without end. In a copy by tables, only the healthy receiver logged the damage.

**Cause.** The source only logged a read error, sent tables unverified, and was always the leader.

**Fix.** A view reports every failed read of its rows to the engine, which stops the node. The source verifies tables before it sends them. After the leader has broken off a diff, a learner copies from a follower that is current in its term, and returns to the leader if that fails or declines 20 times.

**Failed attempt.** Only stopping the node passed the reproduction, and made things worse. The learner has no vote, so the site lost its majority. After each of 8 restarts, the damaged node led again, was asked for the copy, and stopped.

**Cost.** The source decompresses the tables that it sends. If the damaged leader was needed for a majority, its groups are unavailable until it has restarted.

**Tests.** `storage`: `TestRowDiffReportsDamageToTheEngineThatHasIt`. `shard`: `TestLearnerCopiesFromFollowerIfTheLeaderCannotServeIt`, `TestLearnerReturnsToTheLeaderIfTheFollowerCannotServeIt`.
