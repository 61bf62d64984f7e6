# A second fork beside a dead standby node stopped all writes

**Found by** the design of O6, and shown in the simulator while fixing [a loss at that fork](second-fork-drops-outage-logs.md).

**Symptom.** A node of a one-copy standby missed a switchover or a recovery, and was still dead at the next `node recover`. The standby stayed fenced, and the primary refused writes.

**Cause.** The state could name the logs of only one former timeline, and a replica forked straight to the site's newest. So the site did not follow a second timeline without it.

**Fix.** Each log keeps the timeline on which it was written. A returning replica applies a standby's Mode on each of those timelines in turn, and reads its logs up to the start of the next timeline's (O7).

**Cost.** One record per missed timeline in that replica's log. No format changes. The site still waits once a shard has 64 logs.

**Tests.** `TestWritesOutlastStandbyFaultBeforeTwoRecoveries`, and `TestReplicaReadsOutageLogsOfThreeTimelines`, which promotes the standby without the primary.
