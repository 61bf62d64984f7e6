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

One 32-core machine, three verified runs each, old and new alternately. The first three figures cover the 5 s from the first handover.

| Version | Longest stall | Worst p99 of a second | Retries | From the first handover to the 21st |
|---|---|---|---|---|
| Old | 575, 522, 474 ms | 2,089, 1,303, 852 ms | 64,000, 30,000, 23,000 | 0.6, 0.5, 2.7 s |
| New | 53, 50, 106 ms | 97, 111, 161 ms | 1,500, 2,000, 3,400 | 2.8, 3.2, 3.2 s |

The longest stall of a whole new run was 133 to 204 ms. I did not measure the background index and the pacing separately.

## Deposing the live leaders

A later return, of the control leader at 150,000 commits/s on 6 + 2 machines, stalled the site for 272 ms, with a p99 of 438 ms in that second. Its kill had cost 96 ms.
The control group's term jumped from 3 to 504,201,562 within 0.4 s of the start, so the node had skipped terms as if it had found no leader. It waits 300 ms for
all voters' reports, but that time had passed during the replay of its log. Whoever answered first then made a majority. The wait now begins with the first report.
The next run had no such jump, a stall of 77 ms and a p99 of 118 ms for the return, and 85 and 154 ms for the kill.
