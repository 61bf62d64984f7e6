# After a pause of the primary, a feed that started at a time dated a commit seconds later, and repeated it

**Found by** an independent tester (a model), on the change feed.

**Symptom.** A commit from just before a pause of 1.5 s had one time in the whole feed, and a time after the pause in a feed that started just behind it. Adjacent windows both delivered it.

**Cause.** A feed bounds a commit's time by every shard's last close record below it. A replay of the log knew only the records after its seek point, so the feed
assumed a time from after the pause. A checkpoint lost that record likewise, if a prepare was undecided or a standby's last batch ended between two records.

**Fix.** A seek point lies at or above every earlier close record, and it and a checkpoint keep the time of the last one.

**Cost.** One field in each, which earlier releases ignore: up to 650 bytes per checkpoint. Seek points that they have written keep the old behavior until the log drops them.

**Tests.** `shardstate`: `TestReplayFromEverySeekPointHasTheReplicasWallTimes` and `TestCheckpointKeepsTheTimeOfTheLastCloseRecord`.
