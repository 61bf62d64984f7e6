# One `repeatable` commit committed twice if both sites had been promoted

**Found by** an independent tester (a model), on recorded histories.

**Symptom.** The same transaction was live in one site and a pending entry from the other, so one `Add` of 5 gave 10.

**Cause.** Both timelines derived the same epoch floor, so they issued the same epochs, and a gateway tells an ID's timeline by its epoch.

**Fix.** The epochs are divided into stripes of 2^33 that alternate between the sites, by the order of their names, and a timeline starts with one of its site's. Random offsets would overflow the 48 bits, from which Raft terms derive.

**Cost.** The epochs allow about 10,000 timelines instead of 16,384.

**Tests.** `failover`: `TestSiblingTimelinesIssueDifferentEpochs`.
