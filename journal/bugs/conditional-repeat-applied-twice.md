# `apply --all` applied a debit that its client had repeated on the condition that it was lost

**Found by** an independent tester (a model), as a case of [repeats under other keys](repeat-under-other-keys.md) that can be recognized.

**Symptom.** A failover lost `add card/1 -500`. The client sent `if-value card/1 1000; add card/2 -500`. `apply --all` then debited `card/1` too.

**Cause.** An entry counted as unrepeated if no client had written its keys. The repeat had only checked one, which left no trace.

**Fix.** While deletions are recorded, a shard adds a read mark to each commit for every key and range that it has read or checked without writing it (`kv/readmark.go`, from version 5).
`apply --all` refuses an entry if a mark of one of its keys is above the fork, and its commit is conditional on those marks. It also refuses an entry whose fork the recording does not reach.
`--include-inserts` keeps this check, so `if-absent` on a lost row now protects its repeat as well.

**Options.**

| Option | Verdict |
|---|---|
| Write a mark like a tombstone | Its exclusive lock would make all readers of one key conflict |
| Write it as an `Add` | Chosen. `Add`s commute, and this one cannot fail, so the leader does not load the row |
| Store a range's bounds, as a range tombstone does | An `Add` has no value, and each apply would scan every range that was read on its shards |
| Mark a range by its hash tag, or its first 12, 4 or 0 bytes | Chosen. A key has at most five marks. With seven, the conditions of the largest apply could exceed 64 MiB |

**Cost.** From a forced failover until the log is settled, a commit writes about 50 more bytes per key or range that it only reads, and each distinct one leaves a row. The effect on throughput was not measured.
An apply reads up to five more rows per key. More entries need a review: those whose keys any commit has read, or that share a mark with a range that one has scanned.
A validated scan across all 4-byte prefixes marks every key of its shards. [Bounds](read-marks-escape-admission.md) came later.

**Not covered.** A read outside the repeat's own transaction, and a failed condition, write nothing. Such a repeat is [blind](blind-repeat-applied-twice.md).

**Tests.** The scenario `conditional-repeat-applied-twice`, which was an expected failure. `shard`: `TestReadsLeaveMarksWhileDeletionsAreRecorded`. `reconcile`: `readmarks_test.go`.
The simulator's `checkEntryStates` requires that no applied entry has a key that a commit has read. Without the marks, 19 of 500 seeds of `TestReconciliationApply` fail that check. Four mutants.
