# Separate machines: the peak, faults and scale-out

The machines were 8-core virtual machines whose traffic goes through tunnels. They differed in speed by a factor
of 2.5, and some lost up to a quarter of their time to the host. Every figure is one run unless it says otherwise.
The results are in [a later entry](figures-before-version-3.md#separate-machines).

## The tools came first

| Problem | Options | Choice |
|---|---|---|
| The verifier read every standby row across the link, at about 15 MB/s per connection. That would be over 10 minutes after a run of 5. | Pipeline the scans; verify from a generator in the standby site; compare digests | Digests of all replicas, which also cover the followers. One page in 128 still checks the standby's read path, and without equal digests every row is read. 64 million rows take 103-138 s. |
| The lag included one and a half round trips of the generator: 180 ms. | An observer in the standby site, which needs a common clock; a correction | The clock stops at the standby's first reply, minus half of the fastest round trip. The probe also got its own connections, away from the audit's scans. |
| Only local drills checked histories. | Teach the drills to inject remote faults; let `bench` observe | `bench --check-history`. It learns of promotions from the nodes' status, so any tool can cause the faults. |

The verifier still runs on one generator, with 36 bytes per operation. Spreading it would need every history on
every generator. It reads about 500,000 rows a second.

## Why the p99 stays above 50 ms

The [earlier runs](performance.md) showed 2 to 3 of 8 cores busy, so I expected waiting: pacing, one Raft entry in
flight, garbage collection, the audit. To compare settings despite the noise, a temporary build switched them on
all machines every 5 s within one run. The table has the medians of 9 to 12 per-second values at 150,000 commits/s on 6 + 2.

| Setting | p50, p99 in run 1 | In run 2, with one machine and the generators changed |
|---|---|---|
| Batches 1 ms apart | 37, 142 ms | 34, 98 ms |
| No pacing | 36, 125 | 33, 111 |
| Batches 0.5 ms apart | 37, 107 | 31, 92 |
| No shared writes, no pacing of the gateway | 46, 122 | 38, 125 |
| 4 Raft entries and 4 confirmation rounds in flight | 37, 123 | 31, 105 |
| No audit | 42, 118 | 34, 96 |
| 6 threads instead of 8 | 36, 114 | 48, 134 |
| No pacing, no write limits, 4 entries and rounds in flight | 37, 135 | 34, 111 |

Longer intervals and fewer packets did no better: 30-40 ms and 69-103 ms, against 31 and 81. I also suspected BBR,
the machines' congestion control, but the two connections that I inspected had free window. Three measurements
explain the flat result:

- **The machines are nearly full.** The node uses 3.0 to 3.8 cores. The tunnel adds 1.4 inside the machine and more
  on the host. Measured from outside, the busiest primaries were at 78 to 88%.
- **The network's own tail is long.** A UDP echo beside the load took 2-3 ms at the median and 6-10 ms at p99 between
  good machines. It took 5 and 14 ms on a machine with 22% stolen time. An interactive transaction needs four to five round trips.
- **The slowest machine decides.** Mean commit times on the six nodes of one run were 18 to 33 ms. Most transactions
  involve several nodes.

Even 10,000 commits/s have a median of 17 ms and a p99 of 43 ms there. So the tail needs fewer round trips, less CPU or a real
network, and no constant fixes it. The profile is flat: system calls are 12%, and no function of ours is above 2%.

With one primary down, an earlier 90 s run had a p99 of 80 ms, and the two later runs of 5 minutes had 172
and 179. They include compactions, and reads now cost a round trip more, but the machines also differ.

A later comparison ran the earlier `18a44bf` and `0d0db98` alternately on one set of machines, all up. The figures
are medians of about 23 per-second values:

| Version | p50 | p99 |
|---|---|---|
| `18a44bf` | 43, 32, 33 ms | 79, 81, 83 ms |
| `0d0db98` | 36, 32, 33 ms | 109, 95, 97 ms |

So the tail did regress, by about a fifth and not by half. The machines explain more: the same figure was 65 ms on the next set.
I did not find the cause. There, three suspects were switched every 4 s within one run, and none helped:

| Setting | Median p99 of about 20 seconds |
|---|---|
| Default | 77 ms |
| The nodes' ticks and close records out of phase | 83 ms |
| Reads of pending writes, as in `18a44bf` | 90 ms |
| No write limits | 84 ms |

No round trip was removed. An interactive transaction needs the client's two, a leadership confirmation and a replication.
The one candidate, reporting a conflict before its refusal is replicated, would weaken C3 for part of the 0.3-0.5% of
transactions that retry, and was not built. The final runs of 5 minutes had a p99 of 75 ms with all machines up, and 186 ms with one down.

The hottest shipment is rewritten 69 times a second. At these latencies a locked row takes about 40, so its queue
causes the few hundred misses a minute of an otherwise healthy run.

## Faults

No history had a violation. One fault exposed a bug. After a power loss of both sites, the nodes were back in
5 s, but for 7 s more almost nothing committed. The client's [retry budget](admission.md) refunds a token at the
next tick, and takes it back if the retry is refused. During an outage the refusals come much later and all at once,
so the budget fell far below zero and recovered at 500 a second. Refusals can no longer take it below zero, and in
the next such run the full rate returned in the second after the first commit.

A returning node stalls its shards for 0.7 to 0.8 s about 6 s after its start, which is longer than its death did.
I suspected a cold heap and cache. The cause was [the index of the delta](returning-node.md), and it is fixed.

## 36 + 12 machines

288 shards, 11 or 12 generators. "Collapse" means that lag and p99 grew to seconds and did not recover at that rate.

| Settings | Offered | Result |
|---|---|---|
| Batches 1 ms apart; write limits of 10,000, 5,000 and 15,000 a second; fetches 3.6 ms apart; and variants | 900,000 | Collapse after 5 s |
| The same | 700,000 | p50 69-93 ms, collapse after 27 s |
| Writes in rounds of 5 ms, fetches 8-12 ms apart, batches 1-2 ms apart | 700,000 | Stable for 45 s: p50 62-67, p99 160-200 ms. Not verified. |
| The same, scale 6 | 1,000,000 | 970,000/s at a p50 of 89 ms in the second second, then collapse |
| The same with 10 workers | 1,000,000 | The same |
| Today's write limits, logarithmic lock release, 8 workers | 850,000 | Collapse after 3 s, also without the audit |
| The same with 4 workers, batches 0.5 ms apart | 600,000 | Collapse after 13 s |
| The same, batches 1.5 ms apart, write limits halved | 600,000 | Stable for 25 s: p50 63, p99 200 ms |
| Today's settings | 650,000 | Collapse after 12 s in two runs. Replacing a slow machine in between did not help. |
| Today's settings | 600,000 | Verified over 60 s, with two episodes of 2 to 4 s in which the p99 exceeded a second |

The first limit was packets. `status` named shards of the control leader as pinning the cut, and that machine sent
100,000 TCP segments a second with a round trip of 13 ms. Hence today's write limits and fetch interval, and a
batch interval that grows with the site. I changed them together, so their separate gains are not known. The runs at
650,000 failed where an earlier one at 700,000 held. They had other machines in each position and newer code, and I did not separate the two.

The second limit is the hottest account. It is in about 7% of all postings at any scale, which is 60,000 prepares a
second on one shard at 1,000,000 commits/s. That shard's worker was 100% busy at 850,000, and the median node's busiest worker 50%.
A quarter of its time went to releasing locks, which searched a list of all holders and so got slower as the backlog
grew. The list is now searched by vote and compacted lazily. Releasing fell from 1.5 s in a profile of 6 s to 0.5 s in one of 4 s,
but the rate did not visibly rise. The rest is flat: map lookups, and growing slices on memory that was never touched.

The collapse feeds itself. A prepare is resent after 200 ms and queried after 300 ms, which adds to the slow shard's
work. Its undecided prepares hold the watermark back, so admission slows every shard. The mean rate then stays near half of the offered one.

[A later entry](hot-shard.md) ends the collapse, and reaches 997,500 commits/s. An application can also split a hot
account into several keys, but that changes the workload.
