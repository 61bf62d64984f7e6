# Hot rows

Section 1 describes a design that [bound reads](bound-reads.md) have replaced, and the pending writes of section 2 are now opt-in.

## Problem

On separate machines (4.4 ms round trip under load, 100,000 commits/s), a read-modify-write took 45 ms. Its read
took 17 ms: an epoch fetch, then a leadership confirmation, which [cannot overlap](timestamps.md). One hot row
managed 300 to 520 `GetForUpdate` turns/s, and the cross-shard transactions of `freight-hot` nearly all timed out.

All figures below are from one 32-core machine with both sites, which other work kept busy. Old and new versions
ran alternately, and each table gives the load average.

## 1. Provisional reads (T5)

A commit validates its reads anyway, so the first read need not be current, only a snapshot. The leader reads at
S, the higher of its applied closed timestamp and its applied last commit.

- Every later leader applies that log, and starts its maximum from the same two values. That covers entries of
  earlier terms, and cross-shard commit timestamps, which are in the decision record.
- This leader's unapplied votes at or below S hold locks, and the read waits for them.
- Real-time order moves to the commit: its votes are above an epoch fetched after the read arrived.

Details that the first design lacked:

- A failed condition or bound is a result too, and another shard can report it before the read is validated.
  The client confirms the read before it returns such an error.
- The transaction ID takes its epoch from S. After a long stall S could be near the outcome horizon, and the
  commit would end as unknown. A leader therefore declines unless its own close record of the last second is applied.
- S may be above the gateway's newest epoch, which would cost a fetch for T4. The gateway adopts S's epoch.
- A submitted read that writes nothing would pay for a confirmation, so there is `SubmitRead`.

## 2. Pending writes (C6)

Step 1 did almost nothing for one hot row. The guess had been that the fetch and the confirmation were the turn,
but they already overlapped the previous commit's replication, which the read waited for.

So the read returns the predecessor's write once its commit record is appended, and the successor votes behind it.
A log that has the successor's record has the predecessor's, because one leader appended both. Only a horizon
record can override a one-shard vote, and the leader knows those that it has appended. Every other leader refuses
the read's leader token, so no dependency on a transaction ID is needed. A confirmation compares values as well as
versions, because a new leader may give a lost write's timestamp to another write. Lock and read became one
exchange in the same change, and were not timed separately.

`go test ./client -run '^$' -bench Operations/hot_row`, 200 writers, load average 19 to 31:

| Version | Turns/s, three runs |
|---|---|
| Before | 428, 561, 576 |
| Provisional reads | 531, 563, 493 |
| And pending writes | 2,025, 2,092, 1,719 |

Three later runs of the last version alone gave 2,386, 2,557 and 2,443. A turn is now one round trip to the client.

## 3. Several locks in one transaction

Neither step helped `freight-hot`, whose cross-shard transactions lock 2 to 6 rows. There were three causes.

1. A second `GetForUpdate` read at the first one's snapshot, so it missed the write of the owner that it had
   waited for. It now moves the snapshot, and reads the earlier keys again in the same request.
2. A retry kept its locks and took the contended key first, out of order. The deadlocks lasted until the 500 ms
   expiry. Locks are now released between attempts.
3. Under overload, a waiter's earlier locks expired while it queued, so its turn was wasted. An owner that holds
   locks now joins only a short queue for a bounded time. Otherwise it starts again, and queues for that key while
   it holds nothing. Each refusal adds a key to the set that it locks first, so the restarts are bounded.

Renewing the locks while waiting was not built: it makes every row as slow as the hottest, and deadlocks last longer.

`plimsoll bench --workload freight-hot --scale 0.1 --duration 4s --warm-up 1s --timeout 5s`, single runs at load
average 18 to 29. The figure is commits/s, of which 65% of the offered rate are one-shard transactions:

| Version | 2,000 offered | 2,500 offered | 8,000 offered |
|---|---|---|---|
| Before | 1,491 | | 5,572 |
| Causes 1 and 2 | 2,001 | | 5,738 |
| All, queue of 4, 50 ms | 1,891 | 2,290 | 6,530 and 6,617 |
| **All, queue of 16, 100 ms** | | 2,366 | 6,530 |
| All, queue of 48, 250 ms | | 2,416 | 6,077 |

A short bound costs throughput just below saturation, because a restarted transaction holds the hottest row from
its start. A long one loses more under overload. At load average 100 to 120 and `--timeout 4s`, the chosen bound
gave 1,752, 6,039 and 13,680 commits/s at 2,000, 8,000 and 20,000 offered, against 1,484, 5,196 and 11,994 before.
Queues are first in, first out, so beyond the hottest row's capacity its transactions wait until they time out.

## Light load and Adds

`plimsoll bench --rate 200 --scale 0.01`, p50 in ms, load average 22 to 30:

| Version | One shard | Across shards |
|---|---|---|
| Before | 2.85, 3.47, 3.57 | 3.22, 4.03, 4.13 |
| After | 2.40, 2.74, 2.94 | 3.01, 3.65, 3.94 |

That misses the targets of 1 and 1.5 ms. At load average 40 to 70, one `fdatasync` took 0.65 ms and a standby read,
which is a bare round trip, 0.5 ms; a read-modify-write needs two round trips and a replicated sync.

`Add` needed no change: `-bench Operations/submitted_add` gave 273,000 and 280,000 Adds/s on one key at load
average 33, and 135,000, 138,000 and 172,000 at 73. Unpaced, it ends with "a shard is overloaded" after some
seconds. Paced at 100,000/s, 3,000,000 Adds took 30.01 s without an error (load average 94, 2 GiB per node).

## Does the simulator notice?

2,000 seeds pass, with 82,000 commits after a provisional read and 19,000 after a read of pending writes.

| Broken on purpose | Failed seeds |
|---|---|
| No vote floor | 118 of 300 |
| Any fetch token counts as complete | 17 of 100 |
| No validation against pending writes | 274 of 300 |
| No leader token check | 0 of 300 at first, because the lost write's gateway repeated it. 2 of 500 with the fault "lost pending write". |
| S is the leader's volatile maximum | 0 of 300. It needs a deposed leader that gets a fresh epoch within its last second. |

## 4. Beyond a row's capacity

An unbounded first-in, first-out queue collapses under open-loop load: every waiter reaches the front just as its
caller times out, so turns go to transactions that cannot finish. Writes without a lock starved too. A one-shard write
queued at the tail and was refused after 200 ms, and a cross-shard write was refused whenever the key was locked.

- The leader keeps a moving average of each lock's turn. It refuses to queue a request if the queue length times that
  average exceeds half of the caller's remaining time, or 2 s. Within that bound the order is still first in, first out.
- Writes without a lock run between two owners, ahead of the queue. The next owner's read waits for them.
- A cross-shard write may deadlock with the owner, so it waits for only 20 ms, and only on a retry that meets a queue.

One row, open loop, each function holding the lock for 5 ms, timeout 3 s, 8 shards. Both versions ran at the same time
at a load average of 300; the 5 ms keep the result independent of that. Each run also had 17 blind writes of the row.

| Offered/s | Goodput before | Goodput after | Blind writes that succeeded, before and after |
|---|---|---|---|
| 50 | 50 | 50 | 17, 17 |
| 200 | 41 | 126 | 0, 17 |
| 1,000 | 0 | 117 | 0, 17 |

Rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| Refuse when the head of the queue has waited too long | The signal is late: at ten times the capacity the queue is ten times too long by then. |
| Order the queue by the transaction's age | Under overload it serves exactly those that are about to time out. |
| A blind write that was refused twice takes the lock itself | One `GetForUpdate` on an account with 10,000 `Add`s/s would turn them all into lock owners, and that queue never drains. |
| Let some cross-shard writes pass a held lock | A stream of them makes every owner fail validation. |

## 5. Turns on a slow network

With pending writes off, a turn is a round trip to the client plus a replication. On separate machines that was below
the 69 updates/s of `freight`'s hottest row. On a busy shard the owner's commit record also waited for the entry in
flight, and each turn began just after another entry had started, so it paid two replications and not one and a half.

The record of an owner for whose lock others are queued now starts an entry at once. With 4 ms added to every peer
message and 20 blind writers on the same shard (load average 260, both versions at the same time), one row took 46, 46
and 43 turns/s before, and 89, 86 and 80 after. Other transactions still share entries.

## Result of sections 1 to 5

On an idle 32-core machine, with `go test ./client -run '^$' -bench 'HotRow|HotCounter' -benchtime 3s -count 3`:

| One row | Per second |
|---|---|
| Interactive updates | 849, 909, 900 |
| The same with `ReadPendingWrites` | 2,118, 2,224, 2,200 |
| `Add`s | 285,000, 281,000, 291,000 |

The default misses the goal of 2,000, because every turn must wait for a replicated sync.

`plimsoll bench --workload freight-hot --scale 0.1 --duration 10s --warm-up 6s --timeout 4s`, single runs, all verified:

| Offered/s | Commits/s | Misses | p50 |
|---|---|---|---|
| 2,000 | 1,962 | 78 | 3.3 ms |
| 4,000 | 3,737 | 2,633 | 4.1 ms |
| 16,000 | 12,582 | 32,594 | 9.1 ms |
| 64,000 | 29,473 | 363,636 | the timeout |

At 64,000 the goodput is below the one-shard share of the load, so those transactions miss too.

## 6. Waiting transactions stop the other rows

The progress lines of that run named the first cause: "not started in time: too many operations in flight". About 23,000
transactions a second exceed their rows' capacity. The client retried each until its deadline, 4 to 5 s later, so about 100,000
waited at a time, against the generator's limit of 65,536. Any application with a bounded pool would stop in the same way.

The obvious fix, `--max-in-flight 400000`, made it worse: 11,309 and 20,044 commits/s. Over half of the client's CPU went to the
garbage collector, which scans the stack of every waiting goroutine. Stream windows and the retry budget were not the cause,
although the hot rows did spend the budget that other rows need after a node failure.

| Option | Verdict |
|---|---|
| Never retry a full queue | Rejected on paper: 50 writers whose functions take 100 ms would fail, although all can finish in 5 s. |
| Give up when the queue has been full for longer than the caller has left | Rejected on paper: with a timeout of 30 s, the callers still pile up for 10 s. |
| Let the leader count the refused callers as a virtual queue | Rejected on paper: the bound is the rows' capacity times the timeout, which is still tens of thousands. |
| **At most 1,024 such retries wait per client, outside the retry budget** (`61717bf`) | Chosen. The bound depends on neither the rate nor the timeout. |

The same command at 64,000 offered, alternating, all verified. The new build also had the day's other changes; with this
one alone, a single run of 5 s gave 39,642. In the third pair the machine's host was slow.

| Version | Commits/s | p50 of one-shard transactions | p50 of `file_customs`, which takes no lock | Missed reads |
|---|---|---|---|---|
| Before | 24,370, 28,149, 20,160 | 2.2, 2.0, over 4 s | 2.0, 1.9, over 4 s | 55,000-82,000 |
| After | 38,745, 39,730, 33,920 | 22, 16, 163 ms | 14, 10, 68 ms | 0 |

The goodput is still a little below the one-shard share of 41,600, because the hottest shipments are overloaded too.

With `--timeout 15s` the new version also had 40,719 commits/s. The cost is that a burst on one row of more than 1,024
transactions beyond the 2 s of its queue now partly fails with `ErrThrottled`, where a long timeout used to absorb it.

Not fixed: a transaction that locks several overloaded rows leaves the earlier ones idle while it queues for the next. When the
load of that 15 s run ended, the transactions that remained finished at only 100 to 600 a second, and about half of them timed out.

## 7. Can a default turn be shorter?

A function that sees only committed data cannot start before its predecessor's replicated sync, so a turn is that sync
and four crossings between processes. Sending the value ahead does not help, because the notice of the commit is a crossing
too. Running the queued functions of one client back to back shows them uncommitted data again.

`BenchmarkHotRow` with the [latency prototypes](latency.md#polling-another-protocol-and-fewer-hand-offs), alternating, 1.5 s
each, on an otherwise idle machine that was slower than for the result above:

| Version | Updates/s |
|---|---|
| Unchanged | 566, 547, 706 |
| Zeroed log segments | 615, 557, 565 |
| Without the limit on response messages | 501, 412, 533 |
| All prototypes, with polling | 1,037, 686, 1,112 |
| Unchanged, with the data on tmpfs, which is not durable | 943, 1,231, 982 |

Neither a free sync nor all prototypes double the rate, and the goal needs a factor of 2.2 even on the faster machine.

## 8. Ranges, slow functions and shared locks

Three kinds of transaction could still starve.

| Starved | By | Now |
|---|---|---|
| A scan, 100 ms of work and an insert: 83 attempts and a timeout | Faster inserts into the range | After two conflicts it locks its ranges, and commits on the third attempt. |
| Any function that takes over 500 ms | The expiry of its lock | The next attempt asks for twice the time that the last one took: four attempts. |
| A `Put` | `Add`s or readers of its key, whose shared locks overlap in time | At its second wait it declares an intent, which holds back younger transactions. |

A range lock is an advisory lock under an encoded name, so it has the queues, ages and wounds of a key's lock, and a leader of the
first release takes it for one. A request joins the queue of any lock that overlaps it. Queues per exact range were rejected on paper: scans with a limit all end
differently, so only the oldest of each round would commit. Letting a lock cover the union of its queue's ranges would chain unrelated ones.
A scan with a limit first locks only what it covered, because the requested range may be the rest of the database.

200 transactions that scan one prefix and insert at once took 594 attempts on one shard and 601 on all 64, against 4,641.

**The lock table** walked all holders for every scan, and all range holders for every write. Two interval trees replace that. Written
keys enter theirs only when a scan arrives.

**A hot row with a second shard** paid for two log syncs in each turn, because the next owner waited until the decision was replicated.
But the transaction has committed once its votes are, so a read now takes a decided write at once. The epoch fetch also runs beside the
lock requests, and a read at or below a shard's last commit needs no confirmation. Reading with the lock request would save one more
of the five round trips, and was not built.

`go test ./client -run '^$' -bench 'HotRow|HotRange'` and `BenchmarkScanningTransaction`, alternating on an idle 32-core machine.
The later build also has the other changes of its day.

| | Before | After |
|---|---|---|
| One row, updates/s | 805, 919, 861 | 837, 710, 861 |
| With a second shard, hot row first | 229, 235, 256 | 319, 290, 334 |
| Hot row last | 324, 334, 334 | 392, 393, 413 |
| Both in one call | 379, 368, 359 | 411, 389, 405 |
| Attempts of 200 writers of a range | 3,652, 3,572, 3,549 | 596, 594, 594 |
| Locks of a range beside 10,000 holders, µs | 726, 667, 652 | 2.1, 2.0, 1.8 |

A second shard still halves the rate. The guess that the second sync was most of the difference was wrong: the round trips are.

No workload lost commits, but each took 3 to 10% more CPU. These are single verified runs of 5 s on four cores of a busy machine, with 8 shards at scale 0.01.

| Workload and offered rate | Commits/s | p50, ms | CPU per commit, µs |
|---|---|---|---|
| `freight-hot`, 1,000 | 913, then 922 | 9.1, then 8.0 | 3,101, then 3,265 |
| `freight-heavy`, 1,000 | 999, then 1,000 | 5.1, then 5.6 | 2,904, then 3,205 |
| `freight-scan`, 4,000 | 3,995, then 4,006 | 10.8, then 9.9 | 799, then 825 |

## 9. Relayed grants (C8)

At 150,000 commits/s with one of six primaries down, 5 minutes had 2,400 to 7,600 misses. The hottest shipment gets 69 updates a second.
The misses began 3 to 7 s after the hot set had moved, at rates from which I calculated turns of 19 to 28 ms. A turn is a sum of *means*, and
had four crossings of the network and five passes through event loops, four of them on the leader's machine.

| Option | Verdict |
|---|---|
| Priority lanes in the mailboxes | Rejected on paper. A pass has a median of 0.2 ms and a p99 of 7 ms, so preempted threads make its mean, and no lane helps there. |
| Run one client's queued functions back to back | Rejected: they would see uncommitted data. |
| The client asks the followers for the entry after an early grant | Rejected on paper: three crossings after the append, as before. |
| Followers push their log position to all waiting clients | Rejected on paper: each turn would cost as much as the queue is long. |
| A longer queue | Rejected: it hides the overload behind the 10 s after which this workload's hot set moves. |
| **The leader sends the next owner's result beside the entry, and each voter passes it on after its sync** | Chosen: three crossings and two passes |

The follower's check of its term also confirms the leader, so the read needs no term probe. The leader's own response remains as the fallback.
The gateway's call can therefore outlive the client's, which caused two faults. A repeated `Lock` took the lock again after its owner had committed. I found that by reading.
The simulator found the other: a late wound made such a call release the locks of the running transaction. Only single locks are relayed now.

A transaction with a second shard got three changes of its own:

1. Its locks pass on at its vote, so the next owner gets its other locks and an epoch during the replication. That epoch is above the commit
   timestamp unless another shard votes over a round trip later. Then the next owner fails validation, which did not happen once below.
2. A further `GetForUpdate` locks and reads at the transaction's timestamp in one exchange, and moves the snapshot only if a row has changed.
3. Its vote waits neither for the next entry nor for the flush interval.

The client also locks a row that it overwrites after one conflict instead of two.

A temporary program kept six rows on different shards saturated for 5 s, beside the peak on 6 + 2 machines with one down. The old and the new client
ran at the same time on one machine, against the same new servers, so changes 1 and 3 are in both columns. The figures are turns per second, over the six rows.

| Transaction | Old client | New client | Gain from |
|---|---|---|---|
| One row | 60-84 | 83-121 | The relay |
| With an `Add` on another shard, as in `settle` | 62-73 | 61-73 | |
| Two rows in one call | 30-40 | 30-40 | |
| The hot row, then another | 21-24 | 34-39 | Change 2 |

Change 1 took the last but one from 193 to 285 in single local runs on three busy cores. On loopback the relay's gain is within the noise (703 before; 494 and 772).

**A second locked shard still leaves about a third of the rate.** The snapshot must be above the previous commit, and the other shard's leader must confirm its term after
that timestamp exists, which makes four round trips against one and a half. Letting the gateway ask that leader's followers would save one, and was not built.

Seven unverified runs at the peak with one down, 12 minutes in all, then had 67 misses. All were in one phase of 10 s with a
median of 36 ms, while [balancing](leader-balancing.md) was switched off. At 1,000,000 commits/s the hottest shipment gets 225 updates a second, and 0.04% of the transactions still miss.

## 10. Costs that grew with the backlog

| Cost | Now |
|---|---|
| Validating a range decoded every commit since the snapshot: 9.5, 73 and 905 µs for 100, 1,000 and 10,000 | It searches the runs that scans have sorted: 0.5, 0.4 and 1.2 µs (`BenchmarkFindChangedKey`) |
| An `Add` checked the bounds of every undecided `Add` on its key | One check against the tightest bounds, unless the counter is near one |
| Each tick visited every lock waiter, and each 100 ms every undecided prepare | Queues by deadline |

My first range validation relied on the scans alone, and its benchmark was flat. An overloaded local cluster under `freight-scan` still spent 18% of a node's CPU there,
because scans and commits then arrive in bursts. A validation now sorts the rest itself, once decoding has cost as much. It then vanished from the profile, and `FindRangeWriter` had 4%.

## 11. Overwrites without a read, and thousands of callers

Two loads still collapsed without any fault.

- Cross-shard `Put`s of one row take no advisory lock, so wait-die aborted all but the oldest, each abort was a replicated record, and each retry came within 20 ms.
  At 1,000 offered a second, 713 commits took 635,782 attempts, and 4,376 outcomes were unknown.
- With 2,000 callers of `GetForUpdate`, those beyond the queue and the 1,024 retries failed at once and started again. Their 27,000 refusals a second, each
  followed by an unlock, shared the loops of the lock's owner. Its turns grew, which shortened the queue and freed more callers.

| Option | Verdict |
|---|---|
| Make `Put`s compatible with each other, like `Add`s | Not built. The delta and pending writes need a key's `Put`s in timestamp order. |
| **After two conflicts, lock the key before the commit, as do the client's other cross-shard overwrites for 1 s** (`9decf9c3`) | Chosen. The commit keeps its own read point, so it does not depend on the lock's read. |
| A queue per key in the client, and a backoff of up to 250 ms between clients (`741e09be`) | Reverted. Equal with one client. With 400 callers in 100 clients it had 77 to 106 commits/s, 20 attempts per commit and some unknown outcomes, against 110 to 124, 2 and none. |
| **For up to 100 ms after a full queue, the client itself refuses younger requests for that lock, and unlocked rewrites of the row** | Chosen. The queue holds 2 s of work, so it does not drain meanwhile. |
| **A refusal that is not retried returns after 100 to 200 ms** | Chosen. A local refusal would otherwise let a closed loop spin. At section 6's 23,000 refusals a second, 3,500 more calls are in flight. |

I built the client's queue because of a wrong measurement. With 90% `Add`s and 10% `Put`s on one key, the lock seemed to cut 2,100 commits/s to 130, as section 4 had feared.
My load drew the operation inside the function, so each retried `Put` became an `Add`. With that fixed, the three versions had 575-742, 754-905 and 607-800.

Commits per second of one row with a second shard, from a temporary program. The versions alternated, and the runs were not verified.

| Load | Machine | Before | After |
|---|---|---|---|
| 50 callers of `GetForUpdate`, 2 s | Idle, 32 cores | 460, 506, 553 | 490, 457, 478 |
| 2,000 callers, 2 s | The same | 136, 161, 170 | 471, 452, 513 |
| 2,000 callers, 4 s | Three busy cores, where 50 callers had 180-250 | 113, 31, 37 | 106, 177, 186 |
| `Put`s offered at 1,000/s, 4 s | The same | 74, 69, 85 | 238, 201, 196 |
| Their unknown outcomes, of 4,000 | | 2,130, 2,217, 2,199 | 0 |

The first two rows compare whole builds, and the others only the clients. I did not time the local refusal and the delay separately.
With 50 callers the new client was slower in five of these six pairs, and faster in two of four further ones in the opposite order.

On three cores, 5,000 callers in a closed loop still left only 130 to 200 of about 440 commits/s in one run, because the refusals take the client's CPU.

The Java and Python clients only lock the key after two conflicts, and share nothing between transactions. With 64 writers that gave 264, then 377, and 243, then 316 commits/s in single runs on three busy cores.

## 12. Lock owners beside a stream of Adds

Eight callers of `GetForUpdate` committed 7 or 8 times a second on a key that also got 2,000 cross-shard `Add`s a second, and the `Add`s' median went from 39 to 400 ms. There were three causes:

1. An `Add` was refused at its first attempt, and a retry waited 20 ms. But an owner first waits for the earlier `Add`s' decisions, which alone can take longer. The `Add` was then refused again, or went ahead and made the owner fail.
2. A relayed read takes the previous owner's write at once, so it passed the `Add`s that had just been let through. They starved behind the chain of pending writes, or got in and made that owner fail.
3. An `Add` that met an owner's write waited for that, and never reached the lock.

Now the `Add`s of a locked key wait in one batch, before they look at other locks. The 20 ms are renewed while the lock makes progress. The next owner reads after the batch.

A temporary program ran both loads for 5 s on three local nodes, and checked the counter. The machine was busy, so each row has its own baselines. Single runs:

| Version | Delay per delivery | Updates/s alone; beside `Add`s | `Add`s' p50 alone; p50 and p99 beside updates, in ms | With a second shard in the update |
|---|---|---|---|---|
| Before | None | 283; 50 | 12; 30, 374 | 165/s; 82, 354 |
| Before | 2 ms | 132; 42 | 26; 283, 773 | 20/s; 2,815, 4,935, and 1,358 `Add`s failed |
| Cause 1 | 2 ms | 247; 126 | 24; 424, 1,518 | 32/s; 1,951, 4,441 |
| Causes 1 and 2 | 2 ms | 164; 67 | 22; 52, 1,222 | 42/s; 2,637, 4,931 |
| All three | None | 770; 148 | 4; 9, 29 | 119/s; 9, 28 |
| All three | 2 ms | 155; 29 | 21; 46, 71 | 23/s; 52, 110 |
| **And shared time** | None | 331; 130 | 8; 36, 93 | 89/s; 42, 120 |
| **And shared time** | 2 ms | 67; 20 | 44; 106, 276 | 23/s; 78, 149 |

A batch costs two replications and a round trip, or about four turns. With strict alternation, owners kept 19% of their rate. So further queued owners now go first for as long as the batch has
already waited, up to 60 ms in all, which left them 30 to 39%. The faster rates of the first rows came from starving the `Add`s.

Two alternating pairs of whole builds followed, on the same busy machine. With a delay, the updates are now slower, because the `Add`s get their turns:

| Delay | Version | Updates/s | `Add`s' p50 | Their p99 |
|---|---|---|---|---|
| None | 36b4e663 | 75, 32 | 15, 52 | 36, 375 |
| | New | 358, 182 | 11, 25 | 35, 95 |
| 2 ms | 36b4e663 | 154, 94 | 631, 331 | 1,432, 1,142 |
| | New | 86, 55 | 63, 73 | 106, 129 |

## 13. A default turn cannot be halved

P4 forbids a function to see a value before that is committed, and a commit needs a sync on a majority of machines. So between the starts of two functions on one row lie, in sequence:

1. The first function's result travels from its client to a replica.
2. That replica is the leader, which must order and validate it, and it travels on to a second replica.
3. That one syncs it, and the news travels to the next client.

A relayed grant takes exactly these three crossings and one sync. The only design with fewer has clients send to all replicas, as in Fast Paxos. That makes two crossings, but needs all three replicas,
so it fails with one down, which is when rows saturate. Its bound is a factor of 1.5 with a free sync.

Across shards, the same three crossings are the minimum, if the next client collected the acknowledgments of every shard. So that rate cannot exceed the rate of one shard, of which it already had
60 to 73% in section 9. At most a factor of 1.7 remains there, and was not built.

Doubling needs the function to run at the leader, or to see an uncommitted value. `Add` and `ReadPendingWrites` offer those.
