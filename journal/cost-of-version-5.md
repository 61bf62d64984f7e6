# What the fixes since 4ec7aff2 cost

Each bug's file has its own cost in availability, formats and latency. This entry has the cost to the main job.

`plimsoll bench --workload freight --rate 150000 --duration 45s --timeout 5s --kill-node-at 20s --check-history`, on one machine with 32 cores (AMD EPYC) that ran nothing else.
The two commits alternated. Every run was verified, and so was its recorded history.

| Commit | Misses | p50 in ms | p99 in ms | Lag p99 in ms | CPU per commit in µs |
|---|---|---|---|---|---|
| 4ec7aff2 | 18, 2, 0 | 26.6, 18.1, 16.4 | 120, 161, 83 | 336, 406, 303 | 146, 140, 138 |
| 80db71db | 0, 0, 0 | 17.0, 17.3, 17.0 | 73, 86, 137 | 220, 324, 422 | 139, 141, 138 |
| 4ec7aff2, `--witness` | 1108, 0, 0 | 31.0, 17.0, 16.1 | 346, 65, 112 | 606, 233, 225 | 147, 141, 141 |
| c7b4894e, `--witness` | 0, 0, 0 | 19.3, 16.2, 15.9 | 105, 67, 66 | 276, 224, 207 | 144, 141, 140 |
| 4ec7aff2, beside the next row | 1293738, 20, 0 | 2327, 26.0, 20.1 | 5014, 136, 85 | 1663, 324, 281 | 163, 147, 148 |
| d9388cdb | 5689, 0, 0 | 95.7, 21.5, 18.2 | 1065, 114, 65 | 922, 336, 270 | 150, 150, 148 |
| 4ec7aff2, beside the next row | 0, 0, 0 | 17.8, 16.8, 18.6 | 70, 111, 256 | 212, 344, 451 | 143, 137, 142 |
| 1bb7d35e | 0, 0, 0 | 17.0, 17.7, 15.2 | 72, 67, 133 | 246, 233, 324 | 139, 141, 138 |
| 4ec7aff2, beside the next row | 0, 0, 337 | 23.9, 20.7, 19.5 | 173, 132, 1393 | 330, 332, 397 | 148, 143, 139 |
| 14f312d5 | 1796, 0, 0 | 47.9, 19.1, 17.9 | 317, 196, 159 | 557, 354, 500 | 145, 144, 140 |

The differences are within the noise. The host was busy during each first run of 4ec7aff2, and during those of d9388cdb and 14f312d5. These runs have no TLS, so they omit the accounting per caller.
