# A restart of the primary beside a disconnected standby node stopped all writes

**Found by** the simulator, when the fix for [a dead node](primary-restart-blocks-outage-log.md) was undone. The tests were then loosened, which a reviewer (a model) noticed.

**Symptom.** A node of a one-copy standby ran, but had lost the primary or its own site. Nodes of the primary restarted, and all writes were refused until the link returned.
With the old tests restored, that showed after a restart of one node, of the whole primary and of both sites, and after `node recover`.

**Cause.** A started process begins no outage log before the replica has answered its challenge (O3). The replica could have answered in both cases:

- A node without a link to the primary had no route through its own site. Its log also ends while the primary is down, so even a log that had begun did not help.
- A node that was cut off from its site still sent acknowledgments. The primary ignored them in favor of the empty log's, which it refused.

**Fix.** From deployment version 5, such a node routes its messages for the primary through a peer. While a challenge is open, the control leader opens no log for it, and drops an empty one.
An unchecked process takes the acknowledgments of a former subscriber that has reached the empty log's start. O3 is unchanged: the replica itself answers.

**Rejected.** Leaving the stream on the route would keep the site promotable. But all of the node's shards would share one connection per primary node, which throttles writes that a log sustains.

**Cost.** The stream takes that route during a challenge and until the log opens. It always does in a standby without outage logs, where writes used to stop.

**Tests.** `TestWritesOutlastStandbyFaultAtPrimaryRestart`, `TestWritesOutlastStandbyFaultAtRestartOfBothSites`, `TestWritesOutlastStandbyFaultAtRestartOfOnePrimaryNode` and `TestWritesOutlastStandbyFaultAfterRecovery`.
They, and the scenario `node-death-after-recovery-stops-writes`, no longer wait for the logs. `TestRunningReplicaAnswersChallengeForEmptyOutageLog` restarts the primary between a log's opening and its first batch.
