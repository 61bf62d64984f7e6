# Under load, a rejoin repeated its refills without end

**Found by** an independent tester (a model), on histories.

**Symptom.** An old primary rejoined with lost commits in its tables, while the new one took 7.5 MB/s with 300 MiB per node. After 75 s it had installed about 235 row diffs for 48 replicas, and had no cut.

**Cause.** Only a standby with a cut refilled in [rounds](../standby-refill.md). Without one, each shard installed the primary's checkpoint of the moment, lost its stream while it waited for the others, and refilled again.
Those repeats also took the fetch slots from the shards that had no rows yet.

**Fix.** From deployment version 5, a standby without a cut and under a lifted limit first refills only its stale and empty shards. It then runs a round, whose rows give it a cut.
The tester's script then ended after 23 to 31 s, with 44 to 146 diffs in four runs.

**Failed attempt.** Under an enforced limit, that round kept a restored node's shards from getting outage logs (`TestWritesOutlastRestoredStandbyDisk`).

**Rejected.** A round from the start. The primary would pin its rows on every replica for the hours of a first copy, and an export of lost rows needs a later timestamp anyway.

**Tests.** `TestStandbyWithoutCutRefillsStaleShardsAndThenRunsRound`. The script depends on the machine's speed, so it is no scenario.
