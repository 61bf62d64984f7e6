# What the fixes since 4ec7aff2 cost

Each bug's file has its own cost in availability, formats and latency. This entry has the cost to the main job.

`plimsoll bench --workload freight --rate 150000 --duration 45s --timeout 5s --kill-node-at 20s --check-history`, on one machine with 32 cores (AMD EPYC) that ran nothing else.
The two commits alternated. Every run was verified, and so was its recorded history.

| Commit | Misses | p50 in ms | p99 in ms | Lag p99 in ms | CPU per commit in µs |
|---|---|---|---|---|---|
| 4ec7aff2 | 18, 2, 0 | 26.6, 18.1, 16.4 | 120, 161, 83 | 336, 406, 303 | 146, 140, 138 |
| 80db71db | 0, 0, 0 | 17.0, 17.3, 17.0 | 73, 86, 137 | 220, 324, 422 | 139, 141, 138 |

The differences are within the noise. The host was busy during the first run of 4ec7aff2. These runs have no TLS, so they omit the accounting per caller.
