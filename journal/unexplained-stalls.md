# Three unexplained events, tried on one machine

Each was seen once on separate machines. None showed again on one, so their causes remain unknown.

One run each, at 340f5b2a, on 20 cores that other tests shared: `local up --primary-nodes 6 --standby-nodes 3 --memory 1GiB`, and `bench --rate 30000 --scale 0.2 --timeout 5s`.
All three verified and had no misses. The rate and the data are far below those of the original runs.

| Event | Trial | Result |
|---|---|---|
| [One slow standby node throttled all primaries](peak-results.md#what-failed) | One standby node delayed each delivery by 100 ms, for 30 s of 80. | The lag stayed below 0.8 s, and `status` named the node. With one replica per shard, no other node can take its streams, so a slower one would throttle writes by design. |
| [A standby machine became unreachable during a continuous backup](point-in-time-recovery.md) | The backup ran for 25 s, then 5% of the time for 20 s, then freely for 20 s. | Its peak memory was 493 MiB until it could catch up, and 1,188 MiB afterwards. A longer backlog was not tried. |
| [Two survivors refused transactions 50 s after a kill](large-run.md) | One primary node was killed early in a run of 120 s. | The p99 was 33 ms, and the longest stall 73 ms. |
