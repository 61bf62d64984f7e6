# The write planner and range deletes

## Problem

Deleting a shipment's events atomically meant scanning them, values included, and sending every key back. Expiry and secondary indexes have the same shape:
the server must write keys that the request does not name. `Resolve` has only the request, so each of them can make it report a commit from a subset of the votes.
The commit and `Resolve` derived their participants in separate functions, among the gateway's calls.

## Behavior in combination

| Case | Behavior | Test |
|---|---|---|
| The gateway dies while it lists the keys | No prepare exists. `Resolve` aborts the transaction. | `TestRangeDeletesUnderFaults` |
| It dies after a prepare | Ordinary resolution. Each prepare has its deletions and all participants. | The same |
| `Resolve` | Participants are all shards of the range, with or without rows. The fingerprint has the bounds and no listed key. | `TestRangeDeleteInvolvesShardsWithoutRows`, `TestFingerprintCoversEveryFieldWithAnEffect` |
| Two gateways get the request | They list at different timestamps, and shards vote on either's prepare. Each prepare is right by itself (C11). | `TestRangeDeletesUnderFaults`, which duplicates 15% of requests |
| A resend after the commit | Shards repeat their vote, so newer rows stay. If the range now exceeds the limits, the error is not `aborted`, and a repeatable commit reports its timestamp. | The same, and `TestResentRangeDeleteReportsItsCommitAfterTheRangeHasGrown` |
| Concurrent writers | A write since the listing is a conflict. After two, the Go client locks the range. | `TestConflictsOfRangeDeleteEscalateToRangeLock`, `testRangeDeleteIsNotStarved` |
| The transaction's other mutations | They apply in order: earlier ones in the range are deleted, and a later `Add` starts at 0. | `TestCoalescedMutationsMatchSequentialApplication`, `TestReadsObserveOwnWrites` |
| Reverse scans | They hide the deleted range in the same way. | `TestReadsObserveOwnWrites` |
| Switchover, standby reads, the feed | They see one transaction with a deletion per row. | `TestRangeDeletesUnderFaults` |
| A forced failover loses it | The entry lists the deleted keys, and has a read range. So `apply --all` leaves it for review. Applying its ID deletes only those keys, and is refused if one has been written since. | `TestLostRangeDeletes`, `TestApplyOfLostRangeDeleteKeepsLaterWrites` |
| A failover loses an insert, and the new primary deletes the range | The key was absent, so it has no tombstone of its own. `apply` inserted it, until [ranges left one](bugs/apply-inserts-into-deleted-range.md). A lost update of a deleted row is skipped. | The same |
| Backup, `restore`, `undo` | They read the feed's deletions. `undo` restores the rows. | `TestRangeDeleteIsRestoredAndUndone` |
| `import` | Its batches are ordinary writers. A range never reaches a job's progress, or any other system key. | `TestRangeDeleteEndsBeforeSystemKeys` |
| A wrong clock | No clock is read. | The simulator's clock jumps |
| Rolling upgrade | It is refused below version 4. An old gateway refuses the mutation's empty key, in `Resolve` too, as its source shows. | `TestRangeDeleteNeedsVersion4` |

## Options

| Option | Verdict |
|---|---|
| Range tombstones | Every reader of commits would need them: tables, digests, row diffs, feeds, reconciliation and `undo`. |
| The client scans and deletes | It needs an implementation per language, and moves the values. |
| The shard's leader lists the keys under a lock | No conflicts, but a lock before the vote is a new state in wait-die, and no shard knows the transaction's total size. |
| The gateway lists them, and validates the range | Chosen. Voting, the log and the standby do not change. |
| The start in `Mutation.key` | An old gateway's `Resolve` ignores the kind, and would ask only that key's shard. |

Listing decodes values although it returns none, and 100,000 rows can be 400 GB. Without a third limit, 512 MiB of rows, such a commit would expire and be retried instead of being refused.
A request of 30 bytes can also grow to 16 MiB. Its pages therefore count as a large read, and the finished prepares as a large write.

## Cost

Deleting 100,000 rows of 100 bytes took 117-202 ms on one shard, and 73-131 ms on eight: three runs each, with both sites and the client on four cores of a shared machine.
Directly after other commits of that size, on busy cores, single runs took 0.5 s and 3.1 s. The pauses of the large-write window are the likely cause, which was not traced.

## How expiry and indexes are meant to use the planner

Neither is built. `gateway/planning` has no state, and every write passes `PlanCommit`. What a feature adds belongs to one of three stages, by what it depends on.

| The added write depends on | Stage | Rule |
|---|---|---|
| The request and a definition | Rewrite the mutations before they are coalesced, beside `replaceRangeDeletes`. | It stays on a shard that the request already has. `IdentifyCommit` must not depend on definitions, which change between a commit and its `Resolve`. |
| Rows of the same shard | `Expansion` | The same prepare reads those rows (C11). |
| Rows of another shard | A separate call that returns an ordinary `CommitRequest` with a version condition per row. The client commits and resolves that one. | Never add a participant in the gateway. For a commit without an ID, which nobody can resolve, the node may make both calls. |

- **Expiry** needs the first two. A deadline row and a queue row carry the key's tag hash, so a `Put` adds them on its own shard. The fingerprint takes the requested TTL and never the computed deadline, which differs between gateways.
  `Expansion.AddPage` adds the deletion of each listed key's deadline row, in a second sorted list, and counts it towards the limits. The sweeper's deletes are ordinary conditional requests.
- **Indexes** need the third, because an entry's shard follows from the old value. That call must also replace a range delete over an indexed prefix by a read range and point deletions, and `PlanCommit` must refuse one that it has not planned.
- **Definitions** reach the planner as an immutable field of `Planner`. Each prepare that relies on one, or on its absence, has its shard check the local copy, because two gateways may plan one request under different definitions.
  Such a check is a condition, and late participants must follow from the request alone, so mark them before adding it.
- The background task runner is not extracted. `reconcile/sweeper.go` is still its only user.
