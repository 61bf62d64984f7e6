# A node with a stalled disk grew until it ran out of memory

**Found by** an independent tester (a model), on node faults.

**Symptom.** With its file system frozen under writes of 60 kB, a node with a budget of 512 MiB reached 1.5 GiB in 22 s, and went on growing after the load had ended.

**Cause.** Each leader repeated its append at every heartbeat. The follower queued a response to each copy behind its pending write, and the response pointed into the request, so it retained the whole frame.

**Fix.** A response no longer points into its request, and these queues have a bound:

| What waits for the disk | Bound | Beyond it |
|---|---|---|
| Responses behind one write of a replica | 128 | Appends and vote requests are dropped. |
| The node's pending log writes | An eighth of the workers' memory, and at least 32 MiB | Followers of shards drop entries. |
| Messages in the appender | 32 MiB | They go to the replica's loop. |
| A follower's rows during a running checkpoint | 150% of the deltas' budget | It drops entries. Before, it took one append every 2 s. |
| Writes of a worker's pins | 64 | The next write includes the changes. |

The last two were found by reading.

**Cost.** After a drop, the leader probes the follower again.

**Tests.** The scenario `stalled-disk-exhausts-memory`, the tests in `multiraft/backlog_test.go`, `TestFollowerWithStalledCheckpointStopsAcceptingEntries` and `TestPinStoreBoundsPendingSaves`.
In `TestPrimaryCommitsBesideStalledDisk`, a simulated disk completes nothing for three lag limits.
