# A hot shard: keeping its overload local

## Problem

On [36 + 12 machines](separate-machines.md#36--12-machines), rates above 600,000 commits/s collapsed to half. The hottest
account is in 7% of all postings, it moves every 10 s, and sooner or later it lands on a slow machine.

## A cheap reproduction

A temporary build slept for a fixed time per prepare, decision and query that a worker received, and could raise the
accounts' Zipf exponent. All local figures are from `plimsoll bench --scale 0.1 --duration 18s --timeout 5s` with 4 workers
per node, on a machine at a load average of 20 to 55. They show how the controllers behave, not what a cluster sustains.

| Model | Nodes, shards | Sleep | Exponent | Offered |
|---|---|---|---|---|
| Hot shard | 3, 24 | 160 µs | 1.5 | 12,000/s |
| Slow node | 6, 48 | 80 µs, and 330 µs on one node | 0.99 | 20,000/s |

My first model multiplied each batch's real duration. That multiplied every preemption too, and overloaded everything.

## 1. A window per shard, and timeouts that follow it

| Hot shard, three alternating runs | Commits/s | Lag p50 |
|---|---|---|
| Neither | 2,227, 2,216, 1,730 | 4.1-6.6 s |
| Timeouts only | 6,685, 3,199, 9,419 | 1.7-10.1 s |
| Window only | 11,338, 10,860, 11,276 | 0.37-0.38 s |
| Both (`ecf7b79`) | 11,322, 11,252, 11,318 | 0.36-0.38 s |

Without either, the collapse outlived the load: in three runs of five the verifier gave up after a minute, and the one whose
error I kept still had a lag of 72 s. The timeouts add nothing to the window here. They stay for a site that is slow as a whole, which gets no window.

The hard part was the signal:

| Signal | Verdict |
|---|---|
| A bound in the shard's leader | Rejected on paper. Its refusal needs the log, and comes after the other shards have prepared. |
| The age of the oldest prepare | Rejected on paper: one lock wait of 200 ms trips it. |
| More prepares pending than were sent in an interval | Built, and dropped before measuring. After lost messages it blocks new commits until the retransmission, and postpones that too. |
| The lowest vote latency of 100 ms; a silent interval lifts the limit | 4,473 commits/s. It passed the unit model, whose shard votes evenly. A real worker answers a long queue in one burst per pass through its mailbox, so most intervals were silent. |
| The same, but a sample lasts until it has a vote, up to 1 s | Chosen |

The interval grows with the gateway's median latency. Slow disks everywhere would otherwise shrink every window, as they once
[shrank the call limit](admission.md#slow-disks-are-not-an-overload). Actors do not know of connections, so "no retransmission
on an unchanged connection" became "none before twice the shard's latency".

Recovery did not get slower. In three alternating `kill-node` drills at 105,000 commits/s, the stalls were 582, 55 and 172 ms
before, and 56, 53 and 61 ms after. The first heavy run on an idle machine is often slow: it was the 582, and a separate first
run of the new code had 463. One `pause-node` and one `partition-node` had 557 and 648 ms, and no transaction failed.

## 2. Less work per prepare

`go test ./internal/shard -run '^$' -bench HotAccount -benchtime 1000x` times three replicas and the standby together.
The profile was cache misses. Each row adds to the one above, in two series of three alternating runs on an idle machine:

| Change | µs per `Add` | In the second series |
|---|---|---|
| Before | 9.9, 9.0, 9.5 | 11.5, 11.6, 10.6 |
| A holder keeps its linked holds, so a release needs no lookup or search | 9.0, 8.7, 9.3 | |
| The version index in chunks | 7.7, 9.2, 10.0 | |
| Flat hash tables for transactions, prepares and outcomes | 7.3, 7.9, 7.6 | 9.3, 8.8, 8.8 |
| The commit list doubles instead of growing by a quarter (`6b47c12`, reverted) | | 8.9, 9.1, 9.1 |
| Combined `Add`s (`631e2ba`, reverted) | | 7.6, 7.5, 8.2 |

The kept changes save 20%. The chunks show no gain in the mean; they stay because the slice that they replace was copied
on the event loop at tens of megabytes. The last row is an upper bound, with no lock and one version per 256 `Add`s. It is not
correct: a snapshot can fall between any two commit timestamps, and each `Add` has its own outcome. Less than 15% did not justify a correct version.

## 3. Shedding leaderships

The hot set moves too fast for the control group to plan a placement. So each leader decides alone, from its node's load and its
followers', which heartbeat responses carry. The load is the busy share of the node's busiest actor. That includes waits for a
core, so it finds slow machines too. The handover is the [offer](returning-node.md) that a returning node gets.

| Slow node, three alternating runs | Commits/s | Misses | p99 |
|---|---|---|---|
| Without | 18,523, 18,494, 18,465 | 17,918-19,973 | 5.7 s |
| With (`6168855`) | 19,699, 19,699, 19,842 | 268-3,579 | 1.1-5.1 s |

The remaining misses came when the hottest account was on the slow node. I had kept that shard from moving, because it would
saturate the next node too. One run each:

| The hottest shard | Slow node: misses, p99 | Equal nodes, 140 µs, exponent 1.3: commits/s |
|---|---|---|
| No shedding | | 19,292 |
| Stays | 1,991, 3.9 s | 19,441 |
| Moves if it alone saturates its worker (chosen) | 7, 317 ms | 19,256 |

Keeping leaders off the control nodes was not built. On 36 machines they were never the busiest.

## On separate machines

36 + 12 machines, scale 6, all of the above together, so the separate gains there are not known. The first four rows are
consecutive stages of one unverified run.

| Offered | For | Commits/s | Misses | p50 | p99 | Lag p99 |
|---|---|---|---|---|---|---|
| 500,000 | 6 s | 503,580 | 0.02% | 69 ms | 432 ms | 0.7 s |
| 700,000 | 14 s | 687,627 | 2.0% | 79 ms | 5.2 s | 1.3 s |
| 850,000 | 16 s | 849,092 | 0.06% | 82 ms | 289 ms | 1.3 s |
| 1,000,000 | 16 s | 998,069 | 0.08% | 87 ms | 350 ms | 1.4 s |
| 1,000,000, verified | 60 s | 997,535 | 0.25% | 140 ms | 2.8 s | 2.1 s |

At 700,000 the overload stayed local: a window refused 170,000 attempts a second, and the lag's p99 stayed at 1.3 s. No worker
was above 73% then, so almost nothing was shed. One machine was losing 35 to 40% of its time to its host, which also delays its network, and the load does not measure that.

The verified run is at the limit. For 40 s the median node's busiest worker was mostly at 50-68%, and up to 23 leaderships moved per
second. The lag stayed above a second, so admission slowed many shards, and 2 s had half the rate. It recovered without a drop in the load.
Whether fewer moves would have done better is not known.

Every move also raised the lag, on 6 + 2 machines to 0.7-0.9 s. A new leader dialed the standby only for its first batch, which
takes three round trips. Followers now open that connection in advance (`798d9e0`). After a kill on 6 + 2, the highest
lag sample was 945 and 1,098 ms before, and 527 and 573 ms after, in alternating runs. The runs on 36 + 12 were made before that change.

## 4. The stall on 48 machines

A later verified run at 1,000,000 commits/s [stalled for 11 s](flush-policy.md#result). Its own logs and metrics had the cause. The lag findings named the shards of
one node, whose replications took 253 ms on average against about 25 elsewhere, and whose peers' send queues were long. One of its workers was busy for 11 s more than its neighbors.
Later a shard changed leaders and then had 88,578 transactions in doubt. The site resolved 2.5 million transactions by queries. From that and the code I infer this chain:

1. The hottest account's worker gets 77,000 `Add`s a second, at about 6 µs each. [Prepares from the client](client-prepares.md#only-for-lock-owners) nearly doubled its messages.
2. The windows were lifted after a silent second, and by a leader change, so nothing bounded its queue just when it was slowest.
3. A full mailbox blocks the node's readers, and so its other shards and its own acknowledgments.
4. Without a window, the gateways saw no backlog. Every other participant then resolved its prepares every 300 ms, with more messages to that worker.
5. Shedding moved the shard, which lost all queued decisions. The new leader reported all those prepares to its gateway at once.

| Step | Change |
|---|---|
| 1 | Only lock owners send to all leaders. Transactions and prepares are reused: 4 allocations per `Add` instead of 10, but only 6.7 µs instead of 6.9 in one run of `BenchmarkHotAccount`. |
| 2, 3 | The gateways share a fixed bound of 16,384 unanswered prepares per shard. |
| 4 | A full window counts as a backlog. |
| 5 | A replica passes the decisions that it cannot log to the next leader, and reports at most 512 prepares per tick. |

A cheap reproduction failed. On 6 + 2 machines at 200,000 commits/s, an exponent of 2 sends about 65,000 `Add`s a second to one account, and the old version sustained that with a lag of at most 249 ms.
The hot worker's profile is flat: cache misses in a dozen tables, none above 6% of the workers' time.

One unverified run of 70 s on 36 + 12 machines followed, with the day's other changes, so the separate gains are not known. One of the twelve generators saw this, after 15 s of warm-up:

| | Median second | Worst second |
|---|---|---|
| p50 | 60 ms | 68 ms |
| p99 | 153 ms | 404 ms |
| Lag | 370 ms | 1,249 ms, and 756 in the next worst |
| Stall | 103 ms | 191 ms |

The site resolved about 50,000 transactions by queries. The warm-up had a p99 of up to 1.7 s. The lag's peaks [followed moves of leaders](leader-balancing.md#the-cost-of-a-move).
I did not explain one feature of the stalled run, which did not recur: for its last 20 s, two shards between one pair of machines were 5 s behind.
