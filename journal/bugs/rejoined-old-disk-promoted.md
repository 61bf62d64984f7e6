# A rejoining site with a restored disk could be promoted, and then lacked part of a transaction from before the loss window.

**Found by** an independent tester (a model), on recorded histories. Of 16 keys that one acknowledged transaction had set, those of one shard had their old value.

**Cause.** At its fork, a former primary's shard claims every commit up to the fork, until the new primary has checked its history. Only reads waited for that check. The node also dropped its mark of a restored disk on becoming a standby.

**Fix.** A standby keeps the mark until it has applied a batch above the fork, and heartbeats carry it. A promotion is refused while the cut is at the fork and some shard has most replicas on marked nodes.
So is that of a fenced primary with such shards beside intact ones, and a wholly restored one reports a window without a start. A standby replica at its fork serves no change feed.

Refusing every promotion at the fork was rejected: a site with intact disks would be lost with the new primary.

**Cost.** The refused site has no cut, so only a backup remains if the other site is lost.

**Tests.** `TestStandbyWithRestoredShardIsNotPromoted`, `TestFencedPrimaryWithRestoredShardsIsNotPromoted`, `TestRestoredStandbyIsUncheckedUntilItHasReachedPrimaryWatermark` and `TestFormerPrimaryServesNoFeedBeforeItsFirstBatch`.
