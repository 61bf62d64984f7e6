# A returning node takes its leaderships back

## Problem

At 150,000 commits/s on separate machines, a primary node that returned after 8 s stalled its shards for 0.7 to
0.8 s, about 6 s after its start. Its death had cost 215 ms. The same happens on one machine:

```sh
plimsoll local up --dir D --log-level debug
plimsoll bench --dir D --rate 100000 --scale 0.3 --warm-up 6s --duration 26s --timeout 5s &
plimsoll local kill 2 --dir D; sleep 8; plimsoll local restart 2 --dir D    # after the warm-up
```

## Diagnosis

The debug log has each slow batch of an event loop. I added each worker's waiting loads and unapplied entries to it.

| Suspect | Finding |
|---|---|
| The first read builds the delta's hash index on the loop | **The cause.** It took 50 to 130 ms per shard, twice the earlier estimate. A node that has just caught up has hardly checkpointed, so its deltas were about 25 MB per shard. |
| All leaderships at once | **It multiplies that.** Each of the other nodes' 8 workers handed one over every 50 ms, so all 21 moved in 0.4 s. Single batches took up to 389 ms. The old leaders append nothing during a handover, and some waited 275 ms for the blocked target. |
| Cold row cache and key filter | Minor. Up to 2,600 reads per worker waited for the disk after the stall, and were done within 0.4 s. |
| A handover before the replica has applied its log | Wrong. Each replica had one unapplied entry. |

A death costs less because two nodes share the same work, on smaller deltas.

## Options

| Option | Verdict |
|---|---|
| Followers always keep the index | Not built. Every commit would pay the CPU and 80 bytes per mutation on two more replicas. |
| A longer `rebalanceInterval` | Not built. Each handover would still block a worker for 50 to 130 ms, and the leaders do not know of each other's handovers. |
| The follower decides when it is ready | Chosen |

A heartbeat now offers the leadership, and its response declines until the follower is ready. A worker prepares one
replica at a time. It builds the index in a background job over the delta's immutable bytes, adds the few commits
that arrived meanwhile, accepts, and waits 300 ms before the next. A shard with less than 512 KiB of delta accepts at
once, so a quiet site balances as fast as before. Elections and draining ignore the answer.

## Result

One 32-core machine, old and new alternately. The figures are the worst of the seconds in which the leaderships returned.

| Version | Longest stall | Worst p99 of a second | Retries | All 21 leaderships back after |
|---|---|---|---|---|
| Old | 575 ms | 2,089 ms | 62,000 | 0.6 s |
| New | 53 ms | 97 ms | 1,300 | 2.8 s |
