# Drill results of the first release

These runs were made on the way to 4d6bfe6. [Performance](../docs/reference/performance.md) has the current figures.

`plimsoll drill SCENARIO --rate 105000 --scale 0.2 --duration 3s --warm-up 3s` on idle 32-core virtual machines. Every
trial kept every promise, and no transaction failed in the 40 trials of node faults.

| Scenario | Trials | Measurement | Result | Target |
|---|---|---|---|---|
| `kill-node` | 10 | Longest stall | 67-111 ms | 500 ms |
| `pause-node` | 10 | Longest stall | 385-548 ms | 1.5 s |
| `partition-node` | 10 | Longest stall | 424-802 ms | 1.5 s |
| `orphaned-prepares` | 10 | 50,000 resolved after the election | 284-396 ms | 1 s |
| | | 90% of the rate regained | 186-280 ms | 2 s |
| `switchover` | 3 | Writes paused | 660-712 ms | 1 s |
| `forced-failover-backlog` | 4 | First commit after `promote --force` | 229-306 ms | 1 s |
| | | Bytes moved per byte missed | 0.43-0.52 | 2 |

These trials predate [leader shedding and prepare windows](../docs/internals/architecture.md#hot-shards-and-slow-nodes). With them, two trials each had stalls of
57-69 ms after a kill, 459-510 ms after a pause and 561-794 ms after a partition, and resolved the orphans in 266-292 ms. One
switchover paused writes for 640 ms, and one promotion took 236 ms.

A stall is the time in which a shard acknowledges nothing, and single transactions take longer. The slowest took
0.3 s after a kill, 2.5 s after a partition and 5.3 s after a pause.

| Command after `plimsoll drill` | Result | Target |
|---|---|---|
| `forced-failover --rate 30000 --scale 0.1 --duration 3s --warm-up 3s --settle 20s`, two runs | Restart and rejoin in 2.1 and 2.6 s, moving 82 and 87 MB | |
| The same with `--scale 1` | 2.0 and 2.2 s, moving 82 and 83 MB. Without `--settle`, the restart also replays the last seconds of the bulk load, and took 1.6 times as long. | 1.2 times |
| `lagging-replica` with those options, one run each | Catch-up in 1.4 s with 75 MB at scale 0.1, and in 1.2 s with 70 MB at scale 1 | 1.2 times |
| `lagging-replica-diff --rate 30000 --scale 0.2` | 0.8 bytes moved per byte missed | 2 |
| `lossy-link --rate 50000 --scale 0.2 --duration 8s --warm-up 3s` | Lag p99 557 and 561 ms at 1% loss | 1 s |
| `slow-standby-shard --rate 20000` | 19,810 commits/s and 3.5 s of lag while slow; writes resume 0.4 s after a stop ends | |
| `overload` | Goodput 6% below its peak at three times that load; no election | |
