# Votes forwarded by followers

## Problem

The vote of a shard on another node takes four messages in sequence: coordinator, leader, follower, leader, coordinator. On separate machines each
takes about 2.8 ms with its queues. [Acknowledgments to the client](client-prepares.md) had lost at the peak, because every node pushed its log positions to every client.

## Design

After its own sync, the leader sends an entry's yes votes to one follower. That follower and the leader are a majority, so it sends each vote to its coordinator
as soon as it has synced the entry in the same term. It does that on the connection's goroutine or the log's. The path has three messages, or two
if the coordinator's node is the follower. The gateway gets an ordinary vote, and the leader still sends its own, so any step may fail.

Only a GC threshold record ahead in the log can override a yes vote, and the leader knows of those. It forwards nothing during a membership change.
400 seeds of the simulator passed, and four mutants are caught.

## Result

Commit `682a12a`, since removed. It was switched every 3 s at 150,000 commits/s with one primary down, on four sets of machines, by the method of
[thread-preemption.md](thread-preemption.md#eight-factors-at-once). The runs were not verified. Each figure is the change that forwarding caused:

| Set | p50 | p99 | The primaries' CPU |
|---|---|---|---|
| In rotation with four other variants | -1% | +9% | +0.8% |
| A | -1% | -2 ± 7% | +1.1% |
| B | +1% | +10 ± 4% | +2.3% |
| C | -1% | +1 ± 3% | +1.5% |

I had expected 6 to 10% less at the p99, which cross-shard commits dominate. The further messages seem to cost as much as the saved hop gains. Latencies by
kind of transaction were not measured, so a gain in the cross-shard median is possible. Answering a vote before its record is applied was not built: applying an entry takes tens of microseconds.
