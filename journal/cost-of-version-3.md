# What the fixes since 148423d cost

Each bug's file has its own cost in availability, formats and latency. This entry has the cost to the main job.

`plimsoll bench --workload freight --rate 100000 --duration 30s --timeout 5s`, on one machine with 32 cores (AMD EPYC) that ran nothing else.
The two commits alternated. Every run was verified, and had no misses.

| Commit | p50 in ms | p99 in ms | CPU per commit in µs | Bytes to disk per commit |
|---|---|---|---|---|
| 148423d | 11.5, 10.4, 10.4 | 29.6, 18.2, 17.4 | 179, 164, 161 | 3,399, 3,527, 3,503 |
| daabefa | 11.0, 10.6, 10.6 | 18.7, 17.9, 17.7 | 170, 161, 159 | 3,488, 3,504, 3,507 |

The differences are within the noise. The host was busy during the first run of 148423d. These runs end before the first compaction, and cover no job, backup or failure.

## With two syncs per log frame, the read lease and the commit archive

The same command, twice, on a host that was busy with other work. Neither commit held the rate there, so these runs do not show what the second sync costs in latency. Every run was verified.

| Commit | Commits per second | Misses | CPU per commit in µs |
|---|---|---|---|
| 148423d | 67,894, 100,013, 93,965 | 950,215, 288, 336,983 | 204, 152, 153 |
| 2571e02 | 85,801, 96,449, 95,578 | 302,326, 2,039, 262,740 | 172, 153, 149 |
| 148423d | 60,135, 82,327, 86,563 | 1,211,265, 528,435, 266,682 | 230, 186, 188 |
| 391eb49 | 64,111, 90,813, 95,196 | 1,018,842, 232,712, 158,805 | 217, 181, 187 |

## With commit digests

The same command. The host was busy during the first run of each commit, and the second of 148423d. Every run held the rate without a miss, and was verified.

| Commit | p50 in ms | p99 in ms | CPU per commit in µs | Bytes to disk per commit |
|---|---|---|---|---|
| 148423d | 19.1, 13.6, 10.5 | 51.2, 38.9, 17.5 | 202, 196, 157 | 3,467, 3,425, 3,507 |
| 5980c4c | 20.2, 11.4, 11.6 | 56.3, 19.3, 20.2 | 203, 168, 174 | 3,463, 3,639, 3,622 |
