# Data larger than memory

## Problem

Every earlier run had its tables in the page cache, and no shard was larger than a few hundred MB. The targets
are 70% of the rate with data 4 times the memory, and a design that holds at 94 GB per shard.

The development machine ran at load averages of 100 to 600 throughout, and I did not limit its memory. Local
runs evicted their own tables with `posix_fadvise`, which shows where CPU goes but gives no usable rate.

## A disk read does block the loops

Reads run in jobs, so I expected no effect on the event loops. But a goroutine in `pread` keeps its P until the
runtime's monitor retakes it, and that takes about as long as a read from an SSD.

Sixteen goroutines, each alternating a cold 4 KB read with 120 µs of computation. Operations per second, single runs:

| Read | 2 cores | 1 core |
|---|---|---|
| None | 15,461 | 8,619 |
| `pread` | 5,724 | 3,472 |
| `pread` after `runtime.entersyscallblock`, through `go:linkname` | 7,619 | 6,449 |
| `pread` with `GOMAXPROCS=4` | 10,942 | 5,749 |
| `pread` with `GOMAXPROCS=8` | 13,213 | 5,715 |
| **Start the read, `runtime.Gosched`, then `pread`** | 13,901 | 6,902 |

More Ps also add spinning threads when the data is in memory. The chosen form costs nothing then: it first tries
`preadv2` with `RWF_NOWAIT`. It yields up to four times, but only while a yield lets other work run. A first
version of this experiment showed no difference, because its goroutines shared the variable they computed on.

## The first profile

Scale 4, 1 GiB per node, tables evicted. Of 140 CPU seconds on the primaries, loads took 42 and building key filters 17.

| Finding | Change |
|---|---|
| Every leader scanned its base for a key filter, gave up at the limit, and tried again with twice the limit | The size of the tables decides beforehand. No such scan in the next profile. |
| Four loads of up to 64 serial reads per shard, sharing one cached iterator | 16 loads of 8 keys, and 8 iterators. Not measured alone. |
| Pebble hands long scans to the kernel's read-ahead, 8 MiB on this machine | At most 256 KiB. Not measured alone. |
| The audit of 400,000 accounts can outlast an ordinary snapshot | Large audits pin one |

## Iterator or `Get`

An iterator seeks in every level. `Get` stops at the first table with the key, but opens each table again.
CPU and block cache misses per key, with 11 tables in L0 and a cache of 10 MiB, two runs each:

| Read | Shard | Iterator | `Get` |
|---|---|---|---|
| Existing row | 0.4 GB | 22-23 µs, 1.25 | 24-30 µs, 1.09 |
| | 1.5 GB | 27-33 µs, 1.58 | 36-37 µs, 1.58 |
| Absent key among existing ones | 0.4 GB | 6-7 µs, 0.11 | 14-15 µs, 0.10 |
| | 1.5 GB | 18-19 µs, 0.88 | 25-26 µs, 0.88 |
| Absent key after the last | 1.5 GB | 4 µs, 0 | 12-15 µs, 0 |
| Row of a diff over 60 s | 0.4 GB | 10-11 µs, 0.28 | 7-8 µs, 0.05 |
| | 1.5 GB | 13-14 µs, 0.45 | 9 µs, 0.05 |

Loads keep the iterator, and row diffs use `Get`. A diff reads serially, so at 0.45 disk reads per row it would
have been hardly faster than the 3,900 rows per second that change in a shard.

## Compactions at 94 GB

No disk here holds such a shard. I divided the commit rate, the row count, the table size and the base level size
of `BenchmarkFreight` by 50 or 100, and waited for compactions after each checkpoint. That keeps the number of
tables and levels. Bytes per commit on one replica, of which 157 are the checkpoint:

| Setting | 10-14 GB, 6,000 s | 94-112 GB, 24,000 s |
|---|---|---|
| Current | 1,228 | 1,527 |
| Level multiplier 5 | 1,071 | 1,424 |
| Base level of 128 MiB | 1,264 | 1,593 |
| Base level of 64 MiB | 1,150 | 1,531 |
| Tables of 16 MiB | 1,128 | 1,507 |
| 30 tables in L0 | 1,003 | 1,326 |
| Value separation from 100 B | 1,155, with 47% more CPU | 1,326, with 41% more CPU |

I had estimated a write amplification of 20, and it is 10 to 12. Nothing gains enough to pay for more sorted runs per
read or a second file per value, so the settings stay. The 24,000 s were too short: a run of 82,000 s wrote 1,780 B
in its second quarter, and the sizing guide uses that.

One run at full size checked the model: from second 1,500 to 6,000, a real shard of 10-14 GB wrote 1,400 B per commit,
and its model 1,289 B.

That is 2 to 2.7 cores of compaction per node, where 8 cores allowed two compactions. The limit now doubles while a
shard has 28 tables in L0, and that shard goes first.

## On machines with little memory

With the changes above, 2-core machines with 4 GB kept 49% of the `freight` rate and 80% of the `freight-heavy` rate
([sizing](../docs/sizing.md#data-larger-than-memory)). I had expected disk reads to bind. They were 1,600 per second and node, at
1% I/O wait. Of 81 CPU seconds, compactions took 27 and loads 21, 6 of them in the Bloom filters of up to 36 runs.

The initial load had left that backlog. It arrives in key order, but every table ended with the marker row, so each overlapped
all earlier ones and went through every level. I had seen this earlier and dismissed it, for fear of many small files in the last
level. Now a batch that continues a sorted load puts the marker in a table of its own, up to 512 tables per shard. Loading
2.6 GB writes 2.7 GB instead of 4.2 GB. With two batches in flight per shard the order breaks, and it gained only 15%.
A repeat of the large run on other small machines wrote 16 GB during the load instead of 21 GB, but still had 16 GB of
compaction debt and committed only about 6,300 a second. Its verification was stopped at 94 of 112 million rows.

## Other things that depended on the size

| What | Effect at 94 GB | Change |
|---|---|---|
| A digest request is retransmitted every 1.6 s, and each copy started another scan of the whole shard | `verify` would never finish above a few GB, and would take all cores | Pages of 16 MiB, one at a time per worker; retransmissions are ignored |
| `verify` had 10 minutes in all | It needs at least 40 | The timeout is per page |
| 4,096 open tables per node | 17,000 serve reads, so most lookups would reopen one | Half of the file limit |
| Eight full copies per worker shared one rate limit | Their sources retain the log for 4 hours | Two at a time |

I found these by reading the code, and did not reproduce them first. I suspected a log of 2.4 GB of being pinned
by the control group; local clusters simply retain 2 GiB.

## What is left

- Each lookup probes the filter of every table in L0. One filter over all of them would save up to 30% of a load.
- A sorted load of more than 512 checkpoints per shard is compacted as before.
- A Bloom filter is one block per table, 500 KB. If the upper levels' filters do not fit in the block cache, reads
  become very slow. The sizing guide gives the memory that avoids it.
- A staged copy does not survive a restart, which hurts when a copy across the link takes 9 hours.
- The rate limit of refills is not configurable.
