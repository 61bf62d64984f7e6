# The rate of a rebuild

## Problem

In [the large run](large-run.md), a replacement copied 150 to 240 MB/s for some seconds, and then 60 to 95. That is 9 to 14 hours for 3 TB.
The target is 400 MB/s, or 70% of what disk and network leave.

## Roofline

| Resource of the new node | Bound | Source |
|---|---|---|
| Disk | Its sustained rate less 160 MB/s for the log, checkpoints and compactions: 270 MB/s on the [measured disk](disk-priority.md#where-the-disks-limit-is) | Calculated |
| CPU | 2.2 ms per MB, or 0.9 cores at 400 MB/s. Decoding each block to verify it takes 0.75 of that, and the kernel 1.0. | One profile, after the changes below |
| Requests | Two copies per worker, each with one part of up to 4 MiB in flight. Six workers reached 750 MB/s on loopback. | Measured |
| Network | One connection per source. The machines of the large run carried 55 MB/s on each, or 275 MB/s from five. | Calculated |
| Between the sites | Four connections per source at 15 MB/s or more, and 4 MiB per shard and round trip: 360 MB/s from six sources | Calculated |

None of these is near 60. Tables were already copied as files, and from all leaders at once.

## The limiter

Copies shared the [disk pacer's](disk-priority.md) rate for compactions, with a floor of 64 MiB/s. Each interval of 40 ms with slow log writes halved that rate,
and it rose by only 25 MiB/s per second. One short episode thus cost 13 s of recovery, and a busy node has one every few seconds. An old run below shows it:
600 MB/s for 2 s, and then 60 to 95 for the remaining 8 s.

Copies now have their own rate. Congestion halves it first, and touches checkpoints and compactions only once it is at its floor. It then returns within
a third of a second to 80% of its recent mean, and rises by 75 MiB/s per second from there.

`TestCopiesTakeWhatDiskLeaves` models a disk with a queue under 160 MiB/s of other writes, of which compactions want 100. A false alarm is 80 ms of slow log
writes that the copy has not caused. Each cell has the MiB/s of copies, those of compactions, and the share of time in slow log writes.

| Pacing | Disk of 430 MiB/s | 800 MiB/s | 800, a false alarm every 2 s | Every second |
|---|---|---|---|---|
| Shared with compactions | 226, 75, 1% | 476, 99, 0% | 73, 23, 0% | 40, 12, 0% |
| Return to 80%, then 25 MiB/s per second | 259, 100, 2% | 583, 100, 1% | 175, 100, 0% | 93, 100, 0% |
| **80%, 75** | 270, 100, 4% | 608, 100, 2% | 411, 100, 0% | 181, 100, 0% |
| 90%, 75 | 271, 100, 8% | 631, 100, 3% | 577, 100, 0% | 281, 100, 0% |
| 100%, 75 | 272, 100, 13% | 633, 100, 8% | 615, 100, 4% | 560, 100, 1% |

The last two copy faster on a noisy node, but keep a saturated disk congested. So the old pacing also starved the new node's compactions.

## CPU

A part was compressed a second time, which saved 2% of its bytes, and was allocated five times on its way. Within a site it now travels as an uncompressed block of the same format.
It is read straight into the response, and verified in place on both sides. The source must verify, so that it finds its own damage.

## Measurements

`scripts/measure-rebuild.sh plimsoll 3 2.5 RATE SECONDS --shards 24` erases one of 3 + 3 nodes with 1.9 GB on a 32-core machine, whose nodes share one disk. Old and new alternated, and all runs verified without a miss.

| 50,000 commits/s | MB/s | The median second's p99 before, and during the copy |
|---|---|---|
| Old | 189, 732, 742 | 36 to 43, 48 to 51, 50 to 41 ms |
| New | 588, 825, 398 | 21 to 39, 33 to 30, 48 to 26 ms |

**This shows no gain in the median.** The disk absorbs a burst of 2 GB, so most runs never meet the pacer. Until the first congestion, the new code copied about 920 MB/s in two runs
and the old 600 to 770, which is the gain of the CPU changes alone. After congestion, the old run stayed at 60 to 95 MB/s, and the new one went on at 380.

A second series at 100,000 commits/s gave no result: the machine's CPUs waited half of the time for their host, and all six runs timed out. A sustained copy is thus unmeasured.

## Small shards

On separate machines, a `node add` from 6 to 16 nodes at 100,000 commits/s copied its first 3 GB at over 600 MB/s in all. But one node then took another 40 s, at 3 to 5 MB/s.
Its log writes took over 20 ms, so it had drained. Most of its shards were below 64 MiB, and so came by rows, which were paced like checkpoints: with a floor of 4 MiB/s.
A full copy by rows now has the rate of copies too. `TestFullCopyByRowsIsPacedAsCopy` checks that, and the run was not repeated. Other row diffs still share the rate of checkpoints.

## Order and progress

A membership change gives a node's eight copy slots to the groups with the fewest live voters. A promoted site thus copies shards with one replica before those with two.
An erased node that returns under its ID still copies in the order of its workers.

The control leader estimates what is left from the table sizes in the heartbeats, so no peer message has changed. They are up to 5 s old.

## Backup, verify and restore

CPU per MB of rows, from one run with 1 GB of `freight` rows on four shared cores:

| Command | Client | Nodes | Limit |
|---|---|---|---|
| `verify` | | 1.6 ms per replica | The cores that requests leave, so it grows with the nodes. Unchanged. |
| `backup` | 8.8 ms, two thirds of it Zstandard | 3.2 ms | Eight shards at a time, each waiting for its page and its upload. The large run's 175 MB/s need only 1.5 cores. |
| `restore` | 3.6 ms | 9 ms per replica | The write path of the nodes. Unchanged; only ingesting tables would triple it. |

A single `backup` now copies three shards per core, from 8 to 24, and no longer grows one buffer per file. After each run above, 4.8 GB of rows went to a
directory in memory in 3.6, 3.7 and 3.9 s, against 9.2, 8.6 and 8.3 s before. The two changes were not timed apart. A continuous backup keeps eight, because its base must leave room for its log.
Letting the nodes write the object store was not built: it needs credentials on every node, and a new protocol.

## Many small shards

`node add` with 1,024 nearly empty shards finished 577 of 768 moves in 100 s, because a node received 8 copies at a time, and each took over a second of protocol steps.
The window is now as many copies as have 256 MiB, up to an eighth of the shards, so a site of 64 is unchanged. One run on six cores of a machine with a load average of 180 took 21 s.
