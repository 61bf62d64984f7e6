# CPU per commit

At 150,000 commits/s on 6 + 2 machines, the primaries of `4d6bfe6` spent 148 µs per commit. The aim was 80 µs, for
300,000 commits/s. **It was missed.** The changes below take 8 to 9 µs from the functions that they touch, and no run has yet
shown that in a node's total. With [all changes up to the flush policy](flush-policy.md#result), the primaries spend 127-137 µs at 150,000 commits/s
with one down, against 120-129 µs for `4d6bfe6` on the same machines, and 91-92 µs at 300,000.

## Where the time goes

One profile of the six primaries of `4d6bfe6` at 150,000 commits/s, 143 µs in all:

| Part | µs |
|---|---|
| Applying entries, on three replicas | 22 |
| Checkpoints, on three replicas | 20 |
| Votes, reads and Raft messages in the workers | 19 |
| Peer connections | 15 |
| Decoding requests, and the gateway | 13 |
| Scans and row loads | 11 |
| Go's scheduler | 9 |
| The log | 7 |
| Within those: system calls; allocation | 20; 12 |

**Roofline (estimated).** A commit has about 600 B. Each replica checksums, encrypts, compresses or copies them about ten times,
at 1 to 10 GB/s, which is under 10 µs for the site. The rest is waiting. Nearly every hot line of the profile is the first load
from some structure. A random load from 256 MiB takes 400 ns, and 72 to 93 ns in a prefetched group of 8 or 16
(`go test -bench . ./internal/sys/prefetch`). Part of that is address translation: with one line in each of 16,384 pages, a load
takes 196 ns, and 34 ns with huge pages. So 80 µs allows about 200 misses in sequence, kernel included, while one commit
allocates 300 cache lines.

Much of the cost is per batch. In single runs, a primary used 1.9 to 2.3 cores at light load, 3.5 to 4.3 at 150,000 commits/s,
and 4.9 to 5.2 at 298,000. The last is 101 µs per commit, with only the first three changes below. That run lasted 14 s, and is no steady
state: page faults of the growing heap took 13% of it, and checkpoints only 1%.

## Measuring on a shared machine

The figures below are from four cores of a loaded 32-core machine, with 3 + 1 nodes, 6 shards and 14,000 commits/s, which is the peak's rate per shard.

- **The total cannot show a gain there.** Three alternating pairs, without and with all changes, gave 170, 167, 168 against 168, 166, 171 µs.
  Every other build gave about 170 too. The four cores were nearly saturated, so I suppose that batches shrink until they use what is saved.
- **Nor can the saturation rate.** The pairs gave 27,824 and 29,383, then 25,898 and 23,372, then 20,278 and 18,347 commits/s.
  The new build ran second in each pair, and the rate fell throughout.
- **Switching within one run can.** A temporary build turned each change on and off, per batch or per 100 to 170 ms, and recorded
  the workers' thread CPU time per event. Switches that controlled nothing differed by 0.2 to 1.5 µs per commit, of about 55.

## Changes

| Change | By itself, per commit | Method | Result |
|---|---|---|---|
| A lock table that chains through its locks, in place of the built-in map | 6.0-7.7 to 4.6-5.1 µs in locks | 3 profiles each | kept |
| Reuse the memory of decided prepares | 0 and 0.6 µs less; they were 11% of the allocations | switch; profile | kept |
| Prefetch the outcome slots, prepares and index entries of 16 records at a time | 2.3 µs less; 0.1 to 0.8 µs after the next change | switch | kept |
| Followers apply once per tick, not once per entry | 6.5 µs less | switch | kept |
| Every fourth tick, replicas in turn | a further 2.8 µs less | switch | kept |
| Radix sort of a segment's keys | 206-243 to 131-162 ns per mutation and replica | `BenchmarkKeyOrder`, 3 runs | kept |
| Prefetch instructions in place of loads in a checkpoint's merge | 224-284 to 227-238 ns, within the noise | the same | kept, as it is shorter |
| A standby decodes batches into reused memory, with prefetching and one copy less | 4,840 to 3,340 B; 27.9-29.0 to 26.5-27.7 µs | 3 runs each | kept |
| No allocation sampling unless profiling is enabled | 0.5% of the first profile | not measured again | kept |
| Prefetch a worker's requests, 32 at a time (`5f690d0`) | 1.0 µs **more** | switch | dropped |
| Also their slots in the row cache (`cc1a7b2`) | 0.7 µs **more** | switch | dropped |
| Prefetch the leader's transactions and locks before an entry (`5f690d0`) | 0.4 µs less, within the noise | switch | dropped |
| Huge pages for the executable and the runtime's metadata (`MADV_COLLAPSE`) | 443 to 438 µs at 3,000 commits/s | one simultaneous pair | dropped |
| Walk a lock holder's keys in eight range searches before indexing them | 4.5% to 3.9% of the CPU in `freight-scan` | one profile each | dropped |

Together, applying fell from 19.8-21.0 to 14.0-15.5 µs, checkpoints from 10.8-12.2 to 9.6-10.9 µs, and allocations from 73 to 66.

I expected most from prefetching, and was wrong. The waiting moved into the prefetch instruction itself, which became the hottest
line of the workers. Probably it waits for the page walk; these machines have no hardware counters to confirm that. A request also touches dozens
of other cold lines. Visiting cold state less often did more than overlapping some of its misses.

The price of postponed applying is that a follower's state is up to 40 ms or 64 KiB behind its log. A new leader applies that first. Membership changes
are never postponed, since elections depend on them.

## A second pass

With [followers' entries off the workers](thread-preemption.md) and the indexing below, one unverified run of 55 s at 300,000 commits/s had a p50 of 34 ms and a p99 of
106 ms in its median second, at 90 µs per commit. At 150,000 with one down, a commit took 121 µs. **The aim of 80 µs is still missed.** The gain in latency came from less waiting.

**Indexing in batches.** Applying decoded and hashed each key four times: once for each of three prefetching passes, and once to index it. Now `Store.Apply` only
appends, and the index takes 32 mutations at a time when a read needs them or 32 KiB have collected. `BenchmarkApply`, three alternating runs on a loaded machine, ns per commit:

| | Before | After |
|---|---|---|
| A leader, which reads after every entry | 3,565, 3,131, 3,190 | 2,102, 1,420, 1,732 |
| A successor | 2,770, 2,718, 2,920 | 1,687, 1,911, 1,717 |

In profiles at 300,000 commits/s, applying without the leader's release of locks fell from 15.9% of a primary to 9.7%. Those are different runs, and the second had
13% of checkpoints where the first had 13% of page faults.

**The build.** Three runs of 20 s at 150,000 commits/s, in which each of six primaries ran each variant once. The figures are the sums of their cores.

| Variant | User | User and kernel | Result |
|---|---|---|---|
| Plain | 15.60 | 20.61 | |
| Profile-guided optimization, from 730 s of the primaries' samples | 15.38 | 20.79 | Dropped. It also adds 4 CPU-minutes to a clean build. |
| `MADV_COLLAPSE` on every mapping outside the heap | 15.16 | 20.45 | Dropped again |

I expected 5% from the first. Inlining does little for code that waits for memory.

**Light load.** At 3,000 commits/s a primary uses 1.2 to 1.6 cores. In a local profile at 1,000, 36% was system calls and 16% Go's scheduler, and all of the loops 23%.
That is the price of sending and syncing each request at once, so ticks and reports were left alone.

## Not built

| Idea | Why |
|---|---|
| The leader applies the records that it has kept, and skips one decompression | At most 0.6 µs, a third of all decompression of entries, before the cost of keeping them |
| Avoid the Raft library's copy of each proposal | 0.7 µs, and it needs a fork of the library |
| Direct log writes | The log has them already. The page-cache writes in the profile were tables. |
| Leaner prepare and decision records | A decision has 25 B. The cost is in the lookups that it causes. |
| One replica checkpoints and ships its tables | Up to 7 µs less the transfer, and the largest item left. Replicas would no longer check each other's tables. |
| Followers apply on goroutines of their own | 6% of a primary at 300,000 commits/s, in pauses of about 0.5 ms. It would save no CPU, and add threads where their wake-ups are the problem. |
| Change batches built off the loop | 1.6 to 2.7%, in pauses of about 0.4 ms. The same holds. |
| Deltas and outcomes outside the Go heap | They have no pointers, and all marking takes 1.1%. Responses refer to their values, so reuse would need reference counts. |
