# A returned standby node never caught up

**Found by** an independent tester (a model), on the standby.

**Symptom.** With syncs of 60 ms and a steady load, the node stayed 4 s behind, and the site could not be promoted.

**Cause.** The replica reads one page per sync, and a page ended with its segment. Segments shrink with the log, so the gap settled. The cut waited only for a replica that was within a second, or falling back.

**Fix.** A page continues in the next segments. The cut also waits for a replica within a fifth of the lag limit, and the gap that it tolerates shrinks by 0.1 s per second, so no replica stays behind for good.

**Cost.** A replica that replays less than 10% faster than real time now throttles the writes.

**Tests.** `TestPageIsFilledFromSeveralSegments`, `TestReplicaAtSpeedOfCutCatchesUp`, and the scenario `returned-node-never-catches-up`.
