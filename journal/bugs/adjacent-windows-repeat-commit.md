# After a pause of the primary, a feed that started at a time dated a commit seconds later, and repeated it

**Found by** an independent tester (a model), on the change feed.

**Symptom.** A commit from just before a pause of 1.5 s had one time in the whole feed, and a time after the pause in a feed that started just behind it. Adjacent windows both delivered it.
After a crash, `watch --until` printed commit times beyond its window.

**Cause.** A feed bounds a timestamp's time by every shard's last close record below it. Its own start has none below it, so the first response had a resolved time from after the outage.
The client never lets times decrease, and raised those of the following commits to it.

A replay of the log also lacked that record if it preceded the seek point. So did a checkpoint, if a prepare was undecided or a standby's last batch ended between two records.

**Fix.** The start has the bound of the timestamps that follow it. A seek point lies at or above every earlier close record, and it and a checkpoint keep the time of the last one.

**Failed attempt.** With only the seek points and checkpoints fixed, the tester's script passed six times, but a comparison of all times still found differences in three of three runs.

**Cost.** One field in each, which earlier releases ignore: up to 650 bytes per checkpoint. Seek points that they have written lack the record until the log drops them.

**Tests.** `feed`: `TestStartOfFeedBeforeOutageIsDatedBeforeIt`. `shardstate`: `TestReplayFromEverySeekPointHasTheReplicasWallTimes` and `TestCheckpointKeepsTheTimeOfTheLastCloseRecord`.
