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

With the changes above, 2-core machines with 4 GB kept 49% of the `freight` rate and 80% of the `freight-heavy` rate.
I had expected disk reads to bind. They were 1,600 per second and node, at
1% I/O wait. Of 81 CPU seconds, compactions took 27 and loads 21, 6 of them in the Bloom filters of up to 36 runs.

I concluded, wrongly, that the initial load had left that backlog. It arrives in key order, but every table ended with the marker row, so each overlapped
all earlier ones and went through every level. I had seen this earlier and dismissed it, for fear of many small files in the last
level. Now a batch that continues a sorted load puts the marker in a table of its own, up to 512 tables per shard. Loading
2.6 GB writes 2.7 GB instead of 4.2 GB. With two batches in flight per shard the order breaks, and it gained only 15%.
A repeat of the large run on other small machines wrote 16 GB during the load instead of 21 GB, but still had 16 GB of
compaction debt and committed only about 6,300 a second. Its verification was stopped at 94 of 112 million rows.

## The debt was not the load's

The debt equalled the data whatever the load had written, which should have told me. A shard had 240 MB, just under the 256 MiB
at which Pebble adds a level. So L0 compacted straight into the last level, and since every checkpoint spans all keys, 17
checkpoints of 0.5 MB rewrote all 240 MB. Pebble's estimate of the debt is L0 plus the whole level below. My earlier models had
missed it, because they scaled the base level and the write rate down together.

Bytes written per commit on one replica by `BenchmarkFreight`, waiting for compactions after each checkpoint. About 157 are the
checkpoint. "Slow" is `-freight.scale 18 -freight.rate 308 -freight.seconds 7200`, the shard of the large run. The others start
at scale 1, and are 600 s at 80,000 transactions per second and 1,800 s at 150,000.

| Setting | Slow | 80,000 | 150,000 |
|---|---|---|---|
| Before: base level of 256 MiB, tables of 64 MiB | 3,464 | 350 | 478 |
| Base level of 64 MiB | 1,623 | 394 | 611 |
| The same, with tables of 4 MiB in it | 1,686 | 324 | 482 |
| **The same, with tables of 16 MiB in the next level** | 1,686 | 325 | 420 |
| Base level of 32 MiB, tables of 4 MiB | 1,230, without multi-level compactions | 365 | 562 |
| Only checkpoints every 40 s | 1,161 | | |
| **Chosen: the bold levels, and checkpoints every 40 s** | 771 | | |
| The bold levels with 27 tables in L0 instead of 17 | 1,250 | 305 | 350 |
| Base level of 32 MiB with 40 tables in L0 | 857 | | |
| That choice with blocks of 16 KiB below L0 | 768, and 4% less CPU | | |
| The bold levels with uncompressed checkpoints | | 462, and 13% more CPU | |

No size of the base level suits both a slow and a fast shard, and Pebble fixes it at open. So the other side adapts: a delta
below 5 MiB and 1/48 of the base waits up to 40 s. That is as good as a four times deeper L0, and reads pay nothing for it.
A deeper L0 is the only tiering that Pebble offers, since it merges within L0 only while the level below is busy, and it cannot
reuse blocks. I kept 14 to 20 tables because every scan seeks in each. Larger blocks gained too little to make lookups decompress twice as much.

Loads did have a smaller problem: only a batch above all earlier keys counted as sorted. Now a table ends where a range leaves its gap
between existing keys. Write amplification with 600 KB per range and checkpoint; "after" includes the 64 MiB level:

| Load | Before | After |
|---|---|---|
| Four ranges side by side, 120 checkpoints | 5.1 | 1.0 |
| Four ranges, 750 checkpoints | 6.0 | 3.0 |
| One range, 3,000 checkpoints | 1.9 | 1.9 |
| One range with some rows a checkpoint late, 450 checkpoints | 5.1 | 2.2 |

All ended with at most 9 sorted runs, before and after. The limit of 512 tables never was a problem. A shard of 11 GB that is
loaded in random order now writes 3.7 to 4.1 times its size, where it wrote 5.3 times on another machine.

## Cheaper lookups

A filter over L0 is useless unless Pebble can be told to skip L0, and it cannot. But an iterator that was opened just after a
compaction keeps seeing that nearly empty L0, and is right for every key that has not changed since. The `shallowSnapshot` is such an
iterator with one filter of the changed keys. It also serves the absent-key checks of inserts, on shards of any size.

Lookups still took 37% of a node's CPU, and the disk read only a third of that. The rest was cache misses in Pebble's layers:
opening a table's iterator, finding two index blocks in the block cache, and allocating and evicting a data block that nobody reads again.
The `directReader` keeps each table's index as one array, and uses Pebble's block decoders without its iterators or cache. It leaves
merge operands, errors and tables over its budget to Pebble. It does not apply to shards of 94 GB, whose indexes do not fit.

CPU per commit on a leader, in µs, with a row cache of 19 MiB, a block cache of 9 MiB and cached files. Three runs each, side by side on an idle machine:

| Lookups, cumulative | Scale 18, 94% of reads miss the row cache | Scale 1, 37% miss |
|---|---|---|
| Pebble's iterator | 20.8-21.5 | 12.2-12.5 |
| Shallow snapshot | 18.3-18.7 | 10.8-11.4 |
| Direct reads | 14.8-15.4 | 9.2-9.6 |

## On small machines again

The same kind of machines, saturated with 4,000 operations in flight. All rows are from the same four, within 45 minutes:

| Version and window | In memory | Large | Share |
|---|---|---|---|
| Without direct reads; the first two minutes, before real compactions | 26,300 | 19,200 | 73% |
| Without direct reads; with compactions, but hardly any into the last level | 17,678 | 11,527 | 65% |
| With direct reads; with compactions at about their modelled long-term rate | 23,888 | 12,467 | 52% |

Only the last row counts, and it misses the target. The 17,678 is too low: one machine lost a third of its speed at the start of that
window, and the machines kept drifting. The large rate is 70% above the earlier 7,332, but that comparison spans different machines, and the
in-memory rate rose as much, from 14,874. Those runs were open loop without a tight bound on operations in flight, and probably measured
overload as well. By the profiles, compactions fell from 62 to 11 µs per commit and lookups from 48 to 32. The last row also had
only 90 MB of row cache in place of 400, because the node had begun to enforce its memory budget.

The full verification of the second row's large run failed through my own mistake. I started the next run on the same data 12 s before it ended, and it
reported 85 violations in 127 million rows. The five that it printed were inserts of that next run. I cannot show the same of the
other 80, and had no time for another load. The last row's large run checked every value that it read, and its audits. A fully verified
local run with four shards of 130 MB and the final code had no violation.

A later review narrowed that down. The verifier prints the first five violations of each kind, so all 85 were phantom values, and none
preceded the next run. A stale or missed lookup would show as a lost write, a partial transaction or a wrong balance, and there was none.
The count fits too: the scan was still reading for 4 s, in which the next run made about 15,000 commits on 64 shards.

For 70%, a node's process would have to take about 71 µs per commit instead of 97. The system call of a disk read costs 11 µs per commit on
these machines (about 48 µs per read), and compactions 6 more than in memory. That leaves nothing for the rest of a lookup.

## A fully verified repeat

Commit e6b368e, on new machines and with a fresh deployment for each run, committed 26,425 a second in memory and 15,000 with 20 GB per node,
or 57%. The verifier read all 125 million rows undisturbed and found no violation. The 57% is no gain over the 52%: the warm-up
was 560 s instead of 20 minutes, so compactions wrote 950 B per commit instead of 1,360 B, and their debt was still growing.
The rate was about 21,000 in the first 200 s, then 16,000 to 17,000, and 9,300 in the last 30 s of the window. In those 30 s, table writes
and disk reads fell too, and one primary stayed saturated while the other two were over 20% idle. I took no profile, and do not know the cause.

The profiles behind the 52% row gave, in memory and large, 54 and 97 µs per commit. Lookups in the base took 7 and 32 µs of that, and compactions 5 and 11 µs.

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

- Changed keys and merge operands still go through Pebble, at 11 µs per commit in the large run. I expect most of them to be accounts that the
  row cache evicted in favour of shipments that are read once. An admission policy or a direct merge might give 60%; neither was tried.
- The figures for shards of 10 GB and more in "Compactions at 94 GB" predate the smaller tables in the first two levels.
- A Bloom filter is one block per table, 500 KB. If the upper levels' filters do not fit in the block cache, reads
  become very slow. The sizing guide gives the memory that avoids it.
- The rate limit of refills is not configurable.
