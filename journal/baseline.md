# Baseline

The baseline is commit `b3ff39269cf733d4b4f7ac7bc77d8b77a7681d84`, where the benchmark first ran at 10,000
commits/s and verified. A run at 2,000 commits/s had verified a minute earlier on `b735827`; the commits between the two
add tests and one verifier option. Nothing in it had been profiled.

    plimsoll bench --workload freight --rate 50000 --duration 60s

One otherwise idle 32-core AMD EPYC virtual machine; 64 shards, 3 primary and 3 standby nodes, 120 ms round trip.

| Run | Commits/s | Misses | p50 | p99 | Lag p99 | Longest stall | CPU per commit | Disk per commit | Verified |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 49,988 | 13,291 | 10.9 ms | 1,901 ms | 377 ms | 1,120 ms | 456 µs | 3,365 B | yes |
| 2 | 50,000 | 131 | 6.9 ms | 354 ms | 430 ms | 327 ms | 467 µs | 3,624 B | yes |
| 3 | 49,938 | 3,843 | 6.3 ms | 328 ms | 424 ms | 292 ms | 467 µs | 3,804 B | yes |

The CPU splits into about 83 µs for the load generator, 315 for the primary, 55 for the standby and 7 for the
link emulator. No run is within the 50 ms limit, so the baseline's headline rate is below 50,000 commits/s.
