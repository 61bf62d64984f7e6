# Admission: the lag limit, slowing one shard, and overload

All three decisions are made once per transaction, by the gateway that coordinates it, before any
prepare is sent. A refusal therefore costs no log write and leaves no lock.

The figures come from two queue models in `internal/gateway/admission_test.go`, in virtual time
(`go test -v -run 'SlowShard|OverloadBounds' ./internal/gateway`). They show how the controllers
behave, not what a cluster sustains.

## Measuring lag without a clock in common

A gateway remembers when it *sent* the fetch for each epoch, and the lag is the time since the newest
such fetch at or below the standby's visible cut. A dead link stops the cut, so the lag grows by itself;
a wall-clock difference between the sites would read zero or anything else. A node that has just started
has no sample at or below the cut, and admits nothing for about one link round trip. Commits wait up to a
second for that sample; refusing them broke switchovers ([drills](drills.md)).

New writes stop at 80% of the limit. The remaining 20% lets admitted commits be acknowledged. The lag is
checked again before each acknowledgment and before a resolution answer, because a commit can sit in a
leaderless shard for longer than that margin.

## Slowing one shard

Problem: one standby shard that applies slowly pins the cut, and at 80% of the limit all shards stop.

| Controller, standby shard 0 at 20% of its offered load | Commits of shard 1 | Highest lag |
|---|---|---|
| Only the site-wide refusal | 4,995 of 20,000 | 32.0 s |
| Window per shard | 20,000 of 20,000 | 5.2 s, settling at 3.2 s |

The first row shows a trap: stopping writes at a lag of 8 s does not bound the lag. By then 8 s of full
load are queued, and the slow shard needs five times as long to apply them.

The same arithmetic rejected my first idea before it was built, a rate that falls linearly with the
backlog's age: age reports what was admitted seconds ago, so that controller reacts too late. The window
controller limits what is outstanding instead: bytes admitted and not confirmed, against three seconds of
the shard's measured drain rate. It needs no coordination between gateways, because each one measures
the drain rate of its own bytes. A shard above its window keeps a quarter of its drain rate, so its
writes slow down without stopping.

It starts at a backlog age of 1 s, so that an election on the standby throttles nothing. That sets its
limit: with the shard at 10% of its offered load, the first second already queues ten seconds of work.
The lag then peaked at 9.9 s and shard 1 lost 7% of its commits (37,030 of 40,000) before it settled at 3 s.
A shard that stops altogether still stops the site at 8 s, as it must.

## Overload

Problem: at three times capacity, a queue forms wherever the bottleneck is, usually not in the gateway.

| Controller, 3 times capacity for 4 s | Goodput | Final queue |
|---|---|---|
| Fixed bound of 100,000 calls | 100% | 80,000 commits, 8 s |
| Adaptive limit | 100% | 900 commits, 90 ms |

The model has no timeouts. In a cluster, the 8 s queue would exceed the 4 s after which an outcome is
reported as unknown.

The limit drops to 100 ms of completions once the *median* latency has exceeded 50 ms for three periods
in a row. Two simpler signals were rejected on paper. A pure limit of rate times target latency also
trips while a dead node's shards are stalled, and would refuse work for the healthy ones. The minimum
latency, as in CoDel, stays low as long as any one shard is idle.

Transactions that have already read may exceed the limit twofold, and resolution is bounded only by memory.

## Cost

`go test -bench . ./internal/gateway`, AMD EPYC, three runs: a three-shard commit takes 3.5-3.9 µs and
10 allocations from `NewCall` to the reply, the test's own votes included. Resolving 50,000 two-shard
orphans takes 65-83 ms.

## A backlog is not an overload

Problem: in 13 of 40 node-fault drills at 70% load, up to 97,000 transactions failed. The progress lines named
the cause: "too many requests are in flight". A stall of 0.7 s leaves a backlog that needs 1.6 s to drain, and
to the gateway that looks like overload, so it refuses the part above 100 ms of work. That is harmless in itself.
The failures came from the client: its retry budget was 10,000 tokens, and a retry without one was final.

| Option | Verdict |
|---|---|
| A larger burst of tokens | Rejected on paper: the right size depends on the rate and the stall. |
| An admission queue in the gateway, with a long CoDel interval | Rejected on paper. It would help other clients too, but not with refusals for lag or a full shard, which also follow a failure. |
| Wait for a token | Not enough alone: retries at a tenth of the successes would need 7 s for that backlog. |
| Wait for a token, and refund it unless the retry is refused again | Chosen. The retry rate rises by a tenth of the success rate per tick until refusals use that up. |

`plimsoll drill restart-site --rate 4000 --scale 0.05 --duration 8s --warm-up 2s --shards 8`, data on tmpfs, alternating
runs at a load average of 90-185: 19,065 and 5,822 failed transactions before, 0 and 0 after, with stalls of 6.0-6.5 s.
The later binary has other changes too, among them the next section's.

My first version let late refusals drive the token count far below zero. After a power loss of a whole site on
separate machines, clients then committed almost nothing for 7 s. Refusals now take only the tokens that exist.

Only duration tells a backlog from an overload, so after 10 s of shortage retries fail at once, as before.
The cost: in the first 10 s of a real overload, the Go client reports `ErrThrottled` late.

## Slow disks are not an overload

A limit of 100 ms of completions assumes that the latency is a queue. If every commit takes 150 ms because the
disks are slow, each limit lowers the completions, and so the next limit. The limit now stays at or above the
recent peak of the completions, which halves in 7 s.

| Model: 40,000 commits/s offered for 3 s, no queue | Limit from the last period | Limit from the peak |
|---|---|---|
| Delay uniform around 150 ms | 32,069 commits | 67,087 |
| Delay uniform around 300 ms | 21,380 | 38,100 |
| Delay exactly 150 ms | 66,006 | 63,557 |

The last row was my first model, and hid the effect: completions came in waves, and each empty period reset the
controller. The overload model is unchanged, with 900 commits queued. Full goodput would need a test of whether
a lower limit lowers the latency, as in BBR; it was not built.
