# Measurements of deployment version 4

## Questions

One 32-core machine cannot answer these. Both need more cores than it has, a disk per node, and TLS across a network.

1. Does the large run on 6 + 2 machines, with one primary down, commit 150,000 a second at a p99 of 50 ms? How does it compare with cf0baf1d on the same machines?
   The smallest setup is 10 machines with 8 cores for each pair of runs.
2. Does a site that grows from 6 to 16 machines under load commit 400,000 a second, with one machine down in each site? How fast does it copy?
   The smallest setup is 16 primary, 6 standby and 5 generator machines.
3. In the first three pairs of question 1, the new code had the higher p99. Is that the code or the machines? Three more pairs on the same machines, in the other order, with the nodes' stage times.

## 6 + 2 machines

[The figures](figures-before-version-6.md#separate-machines) list all 18 runs. Each set of machines ran both versions in turn, and the three sets ran at once.

In memory, the new code had the lower p99 in all three pairs. In the large run it had the higher one in the first three pairs, and in one of the next three.
One version's p99 on one set varied by a factor of up to six, so the pairs settle nothing. The primaries were only 15 to 30% idle in the first three pairs, and many reported slow disks.

The mean stage times of the last three pairs, initial load included, show no slower stage but the log's sync (1.1 against 0.8 ms), the confirmation (13.6 against 12.1) and the lock wait (24.9 against 24.4).
A quorum took 25.6 against 29.1 ms. The direct write of the manifest (91a44174) is therefore the first change to try reverting, on quieter machines.
The new code's worst runs had episodes in which one shard refused commits as overloaded. They were not traced.

## From 6 to 16 machines, and 400,000 commits/s

One verified run each at 0172053e, on 16 + 6 machines that were not picked, with 5 generators, TLS, `memory = "4GiB"` and `cache = "80MB"`. Times are in ms.

| Run | Commits/s | Misses | p50 | p99 | Lag p99 | Floor's p50, p99 | When idle |
|---|---|---|---|---|---|---|---|
| `node add` of ten nodes to six, at 100,000/s and scale 5, for 70 s | 99,988 | 0 | 41 | 201 | 3,113 | 27, 90 | 14, 52 |
| 400,000/s at scale 20 for 120 s, with 105 MB/s of added compactions per primary, and one node dead in each site | 387,388 | 3.1% | 102 | 5,014 | 11,928 | 30, 91 | 12, 35 |

The floor's p99 was above the target of 50 ms, so these machines could not have shown it. The primaries were 10 to 30% idle. Fourteen lost 3 to 29% of their time to their hosts, and node 9 lost 61%.

**The growth** took 64 s for 7.3 GB. It began at 590 MB/s in all, and ended with over 30 s at 3 to 4 MB/s. Node 9 had a slow disk, and its small shards came as rows, which had the checkpoints' lowest pace.
81efa575 gives them the pace of copies. That was not measured again, and the lag during the moves was not traced.

**At 400,000/s,** one generator's seconds mostly had a p50 of 60 to 130 ms and a p99 of 140 to 500 ms. Most misses came from three stalls.
In the longest, 77 transactions stayed in doubt on one shard for about 10 s, until the lag limit refused all writes. A few misses per second came from the lock queue of the hottest row.

The benchmark needed two changes first. Its lag probe had waited for a read that a dead standby node's shards refuse, and now stops when the standby has logged the commit.
Its verifier had compared digests before that node was back, and then read every row across the link.

## One machine

`plimsoll bench --workload freight --rate 150000 --duration 5m --timeout 5s`, alternately on one otherwise idle 32-core AMD EPYC virtual machine. All six runs were verified, with 64.2 million rows.
Times are in ms, and CPU and bytes per commit. The wait is that of all virtual CPUs for their host, during a whole run.

| Commit | Commits/s | Misses | p50 | p99 | Longest stall | Lag p99 | CPU (primary), µs | Disk, B | Debt, B | Wait, s | `dd`, GB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| cf0baf1d | 149,204 | 27,380 | 37.4 | 1,794 | 644 | 1,163 | 143.2 (99.9) | 2,954 | 735 | 724 | 2.7 |
| f592b5b3 | 149,989 | 870 | 18.2 | 401 | 459 | 639 | 132.4 (93.3) | 3,057 | 495 | 18 | 1.9 |
| cf0baf1d | 149,997 | 282 | 18.6 | 190 | 235 | 465 | 135.5 (96.3) | 3,055 | 575 | 17 | 1.5 |
| f592b5b3 | 149,999 | 333 | 17.4 | 217 | 380 | 449 | 129.6 (91.3) | 3,033 | 533 | 30 | 1.7 |
| cf0baf1d | 149,972 | 790 | 17.3 | 247 | 474 | 477 | 131.2 (93.4) | 3,039 | 456 | 3 | 1.7 |
| f592b5b3 | 149,930 | 848 | 16.6 | 420 | 811 | 586 | 126.7 (89.3) | 3,058 | 436 | 5 | 1.7 |

**The targets of a p99 of 50 ms, a lag of 250 ms and 100 µs are missed.** The first run is no fair comparison, since its host was busy. Against the other two, f592b5b3 takes about 3% less CPU time.
Its p99 is no better, and was about twice as high in two of three runs. These runs cannot tell whether that is a regression.

The bytes are below the target of 3,200 only because compactions were behind. With their debt, they are 3,490 to 3,570 for f592b5b3.

The p99 comes from single seconds. In f592b5b3's runs, the median second had a p99 of 24 to 45 ms in each of the first five half minutes, and 75 to 83 ms in the last, while compactions ran.
Every half minute had a second of 88 to 1,302 ms. [Shorter runs](slow-seconds.md) later pointed to the disk, and not to the manifest. The runs wrote about 460 MB/s, which is where [such disks have stalled before](disk-priority.md#where-the-disks-limit-is).
`dd` wrote 1,500 MiB with `oflag=direct conv=fsync` before each run. That took at most a second, so it shows a burst and not what the disk sustains.
