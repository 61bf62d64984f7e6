# Fixed costs per batch and per shard

## Problem

With 256 and 1,024 shards, 3 + 3 nodes on 8 cores saturated at 67% and 31% of the rate with 64, and 1,024 idle shards used 3.8 cores.
A comparison of 150,000 with 300,000 commits/s had also suggested that half of the CPU at the peak is a fixed cost per batch.

## The cost per batch is small at the peak

A temporary build (543e360a) switched all nodes between seven sets of intervals every 3 s, at 150,000 commits/s on 32 cores with 64 shards and `--scale 0.3`.
Six verified runs of 42 s gave 8 to 12 periods for each set. The host was busy: periods of one set differ by up to 34%, and one run had a p50 of 1 s.

| Writes, batches, log syncs, entries (ms) | Primary µs per commit | The median second's p50, p99 |
|---|---|---|
| **1, 0.5, 1, 3** | 94.2 | 23, 56 |
| 1, 0.5, 1, and 4 even with no entry in flight | 96.1 | 22, 63 |
| 1, 1, 1, 3 | 94.2 | 28, 80 |
| 1, 0.5, 2, 3 | 96.8 | 29, 96 |
| 2, 0.5, 1, 3 | 97.1 | 26, 54 |
| 2, 1, 2, 6 | 88.9 | 23, 49 |
| 2, 2, 2, and 4 even with no entry in flight | 90.0 | 29, 76 |

If half of the CPU were per batch, doubling every interval would save 25%. It saves about 5%, and no single interval saves anything measurable.
In those runs' profiles, all system calls are 7%, socket writes and reads 3.5% each, the scheduler 4%, the log's writer 2.4% and `raft.Step` 1.6%.
Messages of all shards already share frames and writes. So the primary's intervals are unchanged, and no format for shared frames was built.

## The cost per shard

A close record of an idle shard takes about 150 µs of CPU in both sites together (1.8 cores for 960 more shards, at 12.5 records per second).
It is a Raft entry on three replicas, a change batch, an entry on the standby, and reports on both sides, with ticks and heartbeats in between.
No function stands out. Each step meets a shard whose state has left the CPU cache, so only fewer visits help.

| Option | Verdict |
|---|---|
| Close timestamps per node pair, outside the Raft log | A standby could then be ahead of the primary's log, which is the evidence of a lost history (H2). Checkpoints, feeds and incarnations also read the closed timestamp from the log. Not built. |
| Slow closing while the whole site is idle | [Built and removed before](idle-sites.md). It does nothing under load, and reached only 0.3 cores with 64 shards. |
| Visit only the replicas with pending work after a batch of events | Kept |
| **An interval scale of 2 above 40 leaders per worker, and of 4 above 80** | Kept. It applies to close records under load, replicas' ticks, followers' applies, heartbeats beside appends, and acknowledgments of streams with few commits. |
| At such a scale, a decision waits for the shard's next entry, unless a request or the cut needs it | Kept |
| Tick a quarter of the replicas in each tick | Dropped. It spreads the heartbeats over all ticks, and an idle site of 1,024 shards had 32,000 context switches per second in place of 17,000 (one run each, under changing load). |
| Give all nodes the same phase over 400 ms, in place of 20 ms | Kept |
| Space a standby's log syncs 5 ms apart. It has no clients, so its interval was zero. | Kept |

The default of 64 shards on three nodes stays at a scale of 1, also with one node down.

## Each change by itself

Two clusters ran at once on the same six cores of a loaded machine, once for each row. The pairs under load nearly saturated those cores, so a saving shows as latency and less as CPU time.

| Change | Load | Before | After |
|---|---|---|---|
| Only replicas with pending work | 512 shards, 1,500 commits/s | 1,111 µs in the primary, p50 80 ms | 1,070 µs, 83 ms |
| Interval scale | The same | 1,073 µs and 455 in the standby, 140 ms | 1,124 and 369 µs, 80 ms |
| Deferred decisions | The same | 1,030 µs, 26 ms | 1,021 µs, 23 ms |
| Common phase | 64 shards, idle | 0.78 cores, the link emulator included | 0.68 |
| The standby's log syncs | 64 shards, 6,000 commits/s | 108 µs in the standby, lag p50 207 ms | 99 µs, 205 ms |
| All | 512 shards, 1,500 commits/s | 1,788 µs in all, 80 ms | 1,631 µs, 41 ms |
| All but the standby's log syncs | 1,024 shards, idle | 2.55 cores | 1.93 |

The first and third rows are within the noise, and the runs below do not confirm the fourth.

## Result

9ec5963e and 4065bf4b ran alternately, three times each, on a quiet machine. Each run had four clusters of 3 + 3 nodes side by side, on 8 cores each and one disk. Three were saturated by
`plimsoll bench --shards N --scale 0.1 --rate 90000 --max-in-flight 8192 --warm-up 5s --duration 20s` and verified, and the fourth was idle.
Both versions already checkpoint small deltas less often. Such checkpoints had been a fifth to a third of the CPU with 1,024 shards.

| | Before | After |
|---|---|---|
| Commits/s with 64 shards | 53,867; 62,438; 63,326 | 66,748; 64,543; 69,012 |
| With 256 | 42,263; 43,109; 44,251 | 52,464; 47,911; 51,629 |
| With 1,024 | 22,430; 19,040; 21,061 | 30,815; 27,121; 32,336 |
| Their medians against that of 64 | 69% and 34% | 77% and 46% |
| Lag p99 at saturation with 1,024 (ms) | 643, 602, 623 | 651, 803, 627 |
| Idle cores of the nodes with 64 shards | 0.78, 0.77, 0.93 | 0.78, 0.80, 0.77 |
| With 1,024 | 2.78, 3.01, 2.84 | 2.02, 2.16, 2.55 |

**The targets of 90% and 70%, and of 0.2 and 0.4 idle cores, are missed.** With 1,024 shards, a shard has 30 commits/s, so nearly every vote is a Raft entry of its own.
The next step would be to replicate steady entries without the Raft library on the leader too, as followers do. An idle node with 64 shards runs about 700 loop batches and 375 socket writes per second,
which only an idle mode of the whole site would remove.

After a kill at 2,000 commits/s on the loaded machine, the longest stall with 64 shards was 133, 83, 61, 87 and 56 ms before, and 155, 164, 64, 86 and 45 after. With 512 it was 400 and 845 ms, and 326 and 1,107.
The machine's load varied between those runs.

The simulator has at most 12 shards, so `TestSeedsAtLargestIntervalScale` sets a minimum scale.
