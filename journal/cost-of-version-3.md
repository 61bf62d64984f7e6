# What the fixes since 148423d cost

Each bug's file has its own cost in availability, formats and latency. This entry has the cost to the main job.

`plimsoll bench --workload freight --rate 100000 --duration 30s --timeout 5s`, on one machine with 32 cores (AMD EPYC) that ran nothing else.
The two commits alternated. Every run was verified, and had no misses.

| Commit | p50 in ms | p99 in ms | CPU per commit in µs | Bytes to disk per commit |
|---|---|---|---|---|
| 148423d | 11.5, 10.4, 10.4 | 29.6, 18.2, 17.4 | 179, 164, 161 | 3,399, 3,527, 3,503 |
| daabefa | 11.0, 10.6, 10.6 | 18.7, 17.9, 17.7 | 170, 161, 159 | 3,488, 3,504, 3,507 |

The differences are within the noise. The host was busy during the first run of 148423d. These runs end before the first compaction, and cover no job, backup or failure.
