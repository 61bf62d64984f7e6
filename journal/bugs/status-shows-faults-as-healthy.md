# The status showed faults as healthy, and unknown values as zero

**Found by** an independent tester (a model), on the status page, in a browser.

**Symptom.** A primary node that could not reach the standby gave "No problems". A site that refused all writes had a green badge. A paused node's shard was "Complete up to 0.0". A review of the code added a loss window that started in 1970.

**Cause.** The node told its peers only that it drained. The badge showed only whether the site had leaders. Zero stood for both a value and its absence.

**Fix.** Heartbeats carry the lost link, which is the warning `node_link_silent`. The badge and `status` name refused writes and a replaced primary. Absent values are "unknown".

**Cost.** One field in the heartbeat, which older nodes ignore.

**Tests.** `control`: `TestStatusNamesNodeThatAloneHasLostOtherSite`. `health`: `TestSiteThatRefusesWritesIsNotFullyAvailable`, `TestLossWindowWithoutStartHasNoDate`. `cli`: `TestStatusDoesNotShowUnreportedShardAsEmpty`.
