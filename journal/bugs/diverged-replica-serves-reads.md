# The node that a rollback had spared answered from the lost history, and split an acknowledged transaction

**Found by** the simulator, once a model had extended its checks to runs with lost history. It has not been reproduced on processes.

**How it showed.** Two of three nodes are rolled back and continue. After the third returned, about 25 of 500 seeds had a feed with lost commits or without kept ones,
a false `HISTORY_DIVERGED`, or a wrong read. In 1 of 250, an acknowledged transaction was missing from one of its two shards.

**Cause.** Both histories have one timeline and overlapping timestamps, and a replica took its applied state for final until it learned that it had diverged.

- Feeds, pinned reads and reads below a leader's closed timestamp need no confirmation. One would prove nothing, because the lost history often has the higher term.
- The former leader answered a query with "forgotten", because its GC threshold was above all IDs of the second history. The gateway aborted the other participant, and the real leader then voted yes.
- The former sequencer issued epochs.
- Pins belong to a worker, so a rebuilt replica pinned the second history's rows under the ID of an open snapshot.

**Fix.** A replica answers only under its history lease (H11), and a rebuild ends the worker's earlier pins.

**Rejected.** A barrier entry before "forgotten" covers only queries. Requiring a newly applied entry fails after a pause, when the old leader's appends are still in the socket.

**Cost.** After a start or a pause of 1 s, a replica refuses requests for a tick and a round trip. A primary's shard without a majority serves no feed and opens no snapshot.

**What remains.** The lease assumes that a majority's rollback, from its stop to its first election, takes over 1 s. With five replicas, a spared leader and a spared follower
kept the follower's lease, [which has been fixed](late-heartbeats-renew-history-lease.md).

**Tests.** `TestDivergedReplicaAnswersNothingFromLostHistory` and `TestRebuiltReplicaServesNoSnapshotOfLostHistory`. The sweeps no longer except that node's answers.
