# An unconfirmed feed stopped silently while the standby was down

**Found by** an independent tester (a model), on the change feed.

**Symptom.** It omitted the commits after the first 2.5 s of an outage.

**Cause.** Idle shards stop closing timestamps while the cut stands still, which held the watermark.

**Fix.** The site's progress names its last commit. While only the standby is behind, every leader closes that.

Requests from the feed were rejected: they would add close records, which no checkpoint can release, for as long as the outage lasts.

**Cost.** One field. Idle shards write close records for as long as others commit, which the lag limit ends.

**Tests.** Scenario `unconfirmed-feed-waits-for-standby`.
