# After both sites had been promoted, an entry named a timeline that began after its commit

**Found by** an independent tester (a model), following leads from other tests.

**Symptom.** The entry's `timeline` differed from the one in the client's `Result`.

**Cause.** A shard labels all commits above a fork with its current timeline.

**Fix.** A new timeline's epochs start 2^34 above its fork. The collector therefore attributes a commit below that to the timeline that both histories had at the fork.
Labelling in the shard would have made the replicas of different releases disagree on their batches.

**Remaining.** If one site was promoted twice without a rejoin, and both timelines are abandoned, the commits of the first named the second, until [another fix](twice-promoted-entry-timeline.md). Entries that exist keep their label.

**Cost.** None.

**Test.** `reconcile`: `TestEntryNamesTimelineThatAcknowledgedIt`.
