# A new feed on a suspended standby started arbitrarily far in the past

**Found by** an independent tester (a model), on the clients and feeds.

**Symptom.** `watch --standby` delivered every commit since the link had failed, or expired.

**Cause.** [A node may lower a new feed's start](new-feed-skips-commits.md) to its own limit, and a standby's had stood still.

**Fix.** Only a primary does that. A standby reports a stall, so the client moves to the primary. A feed on the primary can still begin with the commits that the standby has not confirmed.

**Tests.** Scenario `new-standby-feed-replays-old-commits`. `feed`: `TestUpperBoundIsNotLoweredToStandbyCut`.
