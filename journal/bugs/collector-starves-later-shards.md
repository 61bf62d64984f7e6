# With several hundred shards, `rejoin` never finished after a lifted lag limit

**Found by** an independent tester (a model), on failovers.

**Symptom.** With 384 shards, the rejoin stopped at shard 192, and the standby never had a cut.

**Cause.** The collector gave its 64 fetch slots to the shards in order. Finished shards keep polling until the standby has a cut, and 192 of them filled all slots.

**Fix.** The slots rotate: the search starts after the shard that got the last one.

**Cost.** None.

**Test.** `reconcile`: `TestFinishedSourcesDoNotStarveOthers`.
