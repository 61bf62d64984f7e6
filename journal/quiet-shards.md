# The fixed cost of a shard

## Problem

At the peak on six machines, 60% of the primaries' CPU did not depend on the load. They used 7.5 cores and wrote 120 MB/s at 1,500 commits/s.
With 1,024 shards, a site saturated at 46% of the rate with 64. [Replication outside the library](replication-core.md) is one part of the answer, and this entry has the rest.

Profiles of real nodes showed three different regimes:

| Regime | What costs |
|---|---|
| Many shards | Visits to replicas whose state has left the CPU cache. Ticks and maintenance were 21% of a saturated primary, and every close record is a visit on three replicas, a batch, a standby's entry and three reports. |
| Light load | Wake-ups and system calls, with 46% in the kernel. Of a node's 5,500 socket writes per second, 3,300 were Raft's, and each entry is a log sync on three nodes. |
| No load | The same, for the close records and the messages that follow from them, and for the ticks. |

## Closing outside the log

One close record per node, in place of one per quiet shard, was considered again and not built.

- A standby's shard would be ahead of the primary's log, which is the evidence of a lost history (H2). Incarnations, checkpoint marks, digests (H12), commit times and T2 for a new leader all take the closed timestamp from the log. Each would need a second source.
- It would help only shards without votes. At 1,500 commits/s each of 64 shards has 44 votes per second, and at 20,000 each of 1,024 has 37.
- The close records of a node already share one fetch, one packet per peer and one sync.

## Changes

| Change | Why |
|---|---|
| A replica with a live leader is ticked once per heartbeat interval | Its other ticks only renewed the history lease, which it now does lazily and with the same result (H11). |
| A worker ticks only its leaders, and scans backlogs only on a standby | Each progress update scanned all replicas. |
| The interval scale applies to maintenance while nothing waits for it | It was 9% of a saturated primary with 1,024 shards. |
| An epoch fetch visits only the leaders with direct reads, and a batch of events only the expired proposal timers | They were 4% and 1.4% with 1,024 shards. |
| A commit decision waits for the shard's next entry at every interval scale | It was an entry of its own for 35% of the transactions. A shard suspends that if over 1 in 40 delay a request. At first a single wait suspended it for 100 decisions, and the benchmark's audits then kept it off for 85% of the time. |
| An entry without votes waits up to 2 ms for another sync, on all replicas | The close records of a node and its peers were one sync each. |
| A site without a commit for 10 s is quiescent | See below. |

## Quiescence

An [idle mode](idle-sites.md) was removed before, because it gave six things a second timing in 14 files. This one reuses the interval scale, and adds one interval: close records are 200 ms apart.
It needs no new message. `SiteProgress.LastCommit` already tells every worker of a commit, and a flag in the change batches tells the standby.

An interval of 400 ms would save about a third more with 1,024 shards (estimated). But silence counts as lag, and the reading would then exceed what a switchover and a resumed lag limit wait for.

## A leader's own sync

Raft commits an entry that both followers have synced, but a leader applies and acknowledges it only after its own sync. 661416a2 dropped that wait for up to 1 s, and kept checkpoints behind the leader's log. **It was reverted.**

At 2,000 commits/s, it lowered the longest stall of `drill stalled-disk` from 572 to 163 ms and its p99 from 291 to 87 ms. For `drill slow-disk` they fell from 236 to 136 and from 268 to 58 ms (one run each).

I had argued that the commit is on a majority either way, and 900 random seeds found no loss. But the wait also means that the leader's disk has every acknowledged commit, and the recovery of reverted disks uses that.
In `TestOnlyUnappliedCommitSurvivesRolledBackMajority`, all nodes lose power right after an acknowledgment, and both followers return with older disks. The leader's write was still pending, so no disk had the commit, and nothing showed the loss.

## Result

3 + 3 nodes ran on four cores of a machine with a load average above 100, where a cache miss is several times as slow as on a quiet one. The later builds also have other changes to the commit path.

| | 36b4e663 | After |
|---|---|---|
| Idle, 64 shards: cores of the primary and the standby | 0.37, 0.28 | 0.22, 0.20 |
| Their MB/s to disk | 1.03, 1.09 | 0.31, 0.46 |
| Idle, 1,024 shards: cores | 1.52, 0.80 | 0.65, 0.42 |
| Their MB/s to disk | 4.0, 4.6 | 1.6, 2.0 |
| 1,500 commits/s in virtual time (`commitcost`): write calls per commit, the client's 7 included | 37.0 | 29.7 |
| Saturation with 64 shards, two alternating runs | 28,100; 29,100 | 31,500; 30,700 |
| With 1,024 | 5,200; 4,900 | 7,500; 12,300 |
| `drill kill-node` at 2,000 commits/s: longest stall and p99 in ms | 153, 98 | 105, 76 |

Before quiescence, the idle primary with 1,024 shards used 1.08 cores, and the deferrable syncs had lowered the writes of that with 64 to 0.64 MB/s.

**The targets of a third at light load and when idle, and of 80% with 1,024 shards, are missed.**

- At 1,500 commits/s on real nodes, the primary used 1.82 and 1.73 cores against 1.97 and 1.81, and wrote 18 MB/s against 20 and 16. Its median was 10 and 11 ms against 12 and 17, so the saved work mostly became smaller batches. Each vote still needs three syncs and four packets, and only a delay would merge them. Of a primary's CPU, the sockets' goroutines take 21%, Go's monitor and scheduler 19%, the log 13% and the clients' connections 10%.
- Nine primary nodes with 128 shards at 1,000 commits/s saturated the four cores. Their median fell from 43 and 52 ms to 33 and 30, but their batches shrank, and both sites sent 53 and 56 packets per commit against 48 and 43. Separate machines were not measured.
- An idle node with 64 shards still ticks every loop 100 times a second, and exchanges about 200 heartbeats, probes and leases.
- With 1,024 shards on four cores, the periodic work of both sites is still over a third of the CPU. Only closing outside the log, or a longer lag, would remove it.

## Not built

| Option | Verdict |
|---|---|
| One message with the appends of all groups | They already share a frame, a socket write, a lock and a log batch. Decoding them one by one is 1.1% of the CPU with 1,024 shards. |
| Proposals on a fixed schedule | [No gain before](per-shard-costs.md), and an entry is now cheaper. A saturated worker's batches are long by themselves. |
| An interval scale of 8 | A leader dates its votes by a close record at least every 100 ms, so shards with votes would ship and report as often as now. |
| Sending an entry to one follower at once, and to the other later | It saves a third of the syncs at light load, but a commit then waits for a chosen follower and not for the faster one. |
