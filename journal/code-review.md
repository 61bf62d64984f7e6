# Review of the safety-critical code

The protocol packages, the storage, the log, the transport, the server and the client were read line by line
against P1-P10 and against the known traps of the Raft and Pebble libraries. The reviewer, a model, had written
none of that code. The question for each function was how it could give a wrong answer, lose or repeat a commit,
grow without bound or stall for good.

The commit path, the timestamp rules and the storage gave no wrong answer for a client that follows the API.
Nearly every bug was in a rare state that lasts long: a lifted lag limit, a refill, a stalled log. The
simulator heals its faults after seconds and writes little data, so it had passed with all of them.

## Bugs fixed

Each has a test that failed before the fix, unless noted.

| Bug | Effect | Fix | Test |
|---|---|---|---|
| A standby checkpointed only up to the visible cut, which stands still from a refill's install until every shard has reached the floor. | Once the deltas were full, applying paused, the floor was never reached, and the standby stalled for good. | The standby has a watermark that advances meanwhile. | `TestStandbyWithoutVisibleCutAppliesMoreThanItsMemory` |
| The sender reported truncation only through an open window. | A shard with a full backlog counted as needing no refill, so the others gave up the old cut before it had fetched anything. | Truncation ignores the window. | `TestStandbyWithFullBacklogLearnsThatItNeedsRefill` |
| Lost rows were found by scanning the base. | Deletions past the fork were not exported (P8), the cost followed the data size (P9), and nothing kept the entry below the frame limit. | Follow the changed-key lists, and wait for the log. | `TestBasePastForkIsExportedAsRowsAndRestored`; none for the wait |
| A leader with a stale base kept leading. | It blocked its valid followers' checkpoints, then refilled all of them and exported single rows, although they had the whole transactions. | It hands over. | `TestLeaderPastForkHandsOverToReplicaWithWholeTransactions` |
| The collector kept its sequence number across a leader change. | Replicas that checkpointed past the fork number their batches differently, so lost commits could be skipped (P8). | Start over; merging is idempotent. | `TestCollectorStartsOverWithNewLeader` |
| Only leaders checked the memory budget. | A follower applied the whole retained log: 16.9 MB of delta with a budget of 2 MiB. | Over budget, it takes committed entries once in 2 s. | `TestFollowerCatchesUpFromLogWithinItsMemory` |
| An overloaded leader refuses through its log. | With the log stalled and the limit lifted, each retry retained its request, without bound. | Refusals drop the request, and new requests are dropped at 100,000. | `TestLeaderWithStalledLogKeepsBoundedRequests` |
| A shard trusted any commit timestamp. | An API caller that reused a committed ID with other keys made a shard commit below its closed timestamp, where the standby never sees it. | A commit below the vote aborted, until [fingerprints](reused-ids.md) replaced that check. | `TestDecisionForOtherRequestLeavesPrepareUndecided` |
| A replica that waits for a row diff cannot checkpoint. | Its entries pinned the shared log until the disk was full. | With low space it releases them; a restart then makes it a learner. | `TestReplicaThatWaitsForRowDiffFreesItsLogWhenSpaceIsLow` |
| The log named the groups that pin it, but nothing used the list. | One idle shard kept 60 s of all entries. | Such a shard checkpoints at the normal interval. | `TestIdleShardThatPinsTheLogCheckpointsEarly` |
| The changed-key lists had a fixed 1 GiB. | By estimate, that is minutes at peak load. A standby whose copy takes longer would compare all rows again and again. | They may take 5% of the data. | `TestKeyHistoryGrowsWithTheData`, of the new option only |
| Every read range was compared with every recent mutation, and each expiring advisory lock with all others of its owner. | Quadratic time on a worker's loop. Not measured. | Merged ranges and binary search; removal from the front. | `TestMergedRangesContainTheSameKeys`, for correctness only |

The follower's limit took three designs. Pausing while a checkpoint is pending can deadlock: marks keep
arriving at the paused position, and a mark becomes eligible only through a later close record. Pausing
only while one runs leaves the 5 s before it unbounded. A slow trickle cannot deadlock, and applies only to
entries that are committed and that the replica's own checkpoint can free.

## Missed

A restored replica with an uncommitted tail as long as the one that its leader remembers committed that tail on
a heartbeat. The startup check compared only lengths. The review read those lines and accepted them, having
pictured a rollback only as a shorter log. It was found and fixed later.

## Left as they are

Later work removed several of these; see `acceptance-test.md` and `failover.md`.

- A pinned snapshot retains the delta of its creation, and lost commits stay in memory until both sites hold
  them. Both are stated in `docs/operate/guarantees.md`.
- `reconcile apply` cannot see that a key was deleted since the fork. That would need tombstones in the base.
- After `node recover`, the standby can keep commits that the primary has lost. The runbook now says to verify.
- While the cut stands still, close records grow the log, and their wall times take about 26 MB of memory per
  shard and day (24 bytes every 80 ms). While the watermark stands still with the limit lifted, refusals are
  not forgotten. Both need an outage of hours to matter, and were [fixed later](memory-and-disk-bounds.md).
- Reads that wait for one in-doubt key count toward their shard's 50,000 waiters, so a long outage of one shard
  can make a healthy one refuse requests.

## Wrong suspicions

| Suspicion | Why it does not happen |
|---|---|
| With asynchronous writes, a candidate can win before its own term is durable, crash, and win that term again. | The startup check moves it past every term that a majority reports. |
| A deposed leader confirms a read with an outdated list of voters. | Changes are single steps, so the first later leader's majority overlaps its own. |
| `ErrCompacted` for entries that are only on disk makes the library send a snapshot. | `Snapshot` always answers "temporarily unavailable", and the library then skips the follower. |
| A participant aborts on "forgotten" after another has committed. | The horizon stays below the watermark, which an undecided participant holds back. |
| Replicas that forget outcomes at different moments diverge. | A vote at or below the horizon is rejected with or without a record. |
| The row cache counts an `Add` twice while a checkpoint runs. | A cached row carries its version, and only later operands are folded. |
| An ingestion without a WAL is lost in a crash. | That needs an overlap with the memtable, which stays empty. |
| A provisional read from a deposed leader passes validation with a stale value. | It reads at a timestamp of the applied log, and every later vote is above that. |
| With pending writes (C6), a transaction passes a range lock or an undecided lock behind the newest holder of a key. | That holder passed only pending writes itself, and a transaction with ranges passes nothing. |

The loss window ended too early if a standby was promoted while it was still applying after a restart. That
was real, but was found and fixed independently before the review got to it.

## Style

- `duplicates` finds no copied logic outside generated code. Comparing function names across packages did: four
  copies each of a channel signal and a directory sync or creation, three of the key successor and of the
  search in the timeline history, and two of the public role. Each now exists once.
- `deadcode` finds nothing outside test support. It cannot see unused fields, such as the pinning groups above.
- No protocol package imports a package of the process or of the commands, except `control`, which reads the
  configuration for the initial state. No file exceeds 500 lines.
- An execution trace of 26 MB had been committed by accident, and was removed.

## Second review

Another reviewer, also a model that had written none of the code, read every change from `afd58d2` to `8cdd46d`: granted terms, the
wait for a majority after a promotion, paused close records, prepare windows, leader shedding, the hash tables and locks, the memory
limit, partial copies, and the lookups that bypass Pebble. It found no wrong answer and no loss. It missed that a promotion could
hang once re-forming needed the primary, which the [long runs](acceptance-test.md#second-check) then showed.

**One bug.** A full copy was meant to resume after an interruption, but a standby's first copy did not. Its shard checkpoints
metadata at timestamp zero once a minute, and not during a copy. After a long copy, such a checkpoint was therefore due as soon
as the copy was interrupted, and it deleted the pieces. The existing test used a wiped node, whose stale base never checkpoints, and so did the first
attempt at a reproduction. An empty checkpoint now keeps the pieces (`TestFirstCopyOfStandbyContinuesAfterLongInterruption`).

| Suspicion | Why it does not happen |
|---|---|
| All leaders pause their close records, and nothing moves the cut again. | A paused shard has closed 128 timestamps above the cut, so the standby's return moves it. |
| A rollback overwrites the segments that a background index build reads. | It replaces them by copies. |
| Zeroing ahead ends at an unaligned capacity, and direct I/O fails. | The default segment size is rounded to blocks, and nothing else sets it. |
| A direct lookup picks the wrong block or L0 table. | Separators are below the next block's first key, and L0's sublevels follow its listed order. A temporary test agreed with a model in 2.5 million lookups of binary keys, with deletes, compactions and open views. |
| A shallow snapshot misses the keys of a concurrent batch. | That batch drops the snapshot before any view includes it. |

Left as it is:

- A partial copy did not raise the format version. An earlier binary would read its hidden rows, but none was released.
- During a change of members, the wait after a promotion counts a shard's present voters, not the site's replica count.
  That is what lets `site set-replicas` end the wait.

Two changes to the simulator's own steps got their second reading. It waits for unanswered operator requests before a deferred disk
loss, and that wait fails after the usual timeout. It releases the clients' abandoned snapshots after a refused final snapshot; a pin
that a node has leaked is not among them, and unequal replicas still fail at once. The relaxed checks for `rejoin --lost` apply only when a shard was destroyed.
