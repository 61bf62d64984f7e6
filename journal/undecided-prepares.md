# When an undecided prepare gets an entry

## Problem

A fork after `node recover` exported every prepare that was still in doubt. Three failures gave an entry with an unknown outcome to a transaction that was not lost:

| Failure | Cause |
|---|---|
| `TestKeptCommitOfLonePrepareHasNoEntry` | The log deleted an entry of a live transaction only if it had the votes of all participants. |
| `TestChangeFeedsAfterLostHistory` 31019, `TestLostHistory` 100007 and 100061, at 2587ef16 | It had all votes, but one was uncertain. The unobserved rollback that was first blamed only made the survivors outdated. |
| `TestRecoveryExportsNoPrepareThatAnIntactShardLacks` | The fork waited 2 s for resolution, because a recovered shard's silence looked like a lost query. |

Each ignored evidence that existed, or did not wait for it.

## Design

**A prepare is exported only once every participant has answered.** A recovered shard that has no record, or an uncertain one, answers `TXN_STATE_LOST`.
If no answer decides the transaction, the gateway reports it as unresolvable, as it does for destroyed shards. A recovery or rejoin waits for all other prepares.
After 30 s a recovery fails and can be repeated. Deployment version 3 lacks that answer, and keeps the timeout.

**A vote at or below the promotion's fork is an entry unless its loss is refuted.** No cut passes an undecided vote, so the shard had decided this **kept vote**, and the survivor is outdated.
Its transaction is live, has aborted, or has committed above the fork.

| Evidence | Result |
|---|---|
| A decided part, from either site, or a vote above the fork | Lost. The kept votes complete its entry. |
| Every participant has a certain kept vote | No entry: a commit is at the highest vote. |
| A key that a certain kept vote puts or deletes has a row or tombstone with a version from the vote to the fork (version 4) | No entry for any part: a lost commit would have held that lock. The collector's check costs one read per vote. |
| None of these | An incomplete entry with an unknown outcome. |

The tombstone sweep deletes refuted votes, because it runs only once both sites have merged everything.

## Why the rest cannot be decided

Shard 0 votes at 150, the fork is 155, and only that vote survives. In one history shard 1 votes at 152, and the commit is live. In the other it votes at 156, and the commit is lost.
The old primary's survivor is the same in both. The new primary forgets the outcome after 30 s, and the commit with its log. It then has only rows and tombstones, which name no transaction:

| The part | Why both histories leave the same rows |
|---|---|
| Only reads, or deletes absent keys | It changes no row, and deletions before the fork leave no tombstones. |
| All keys were written after the fork | A row has only its last version. |
| Puts a key that is now absent | The first history may have deleted it at 154. |
| Only adds | Adds share their lock, so the second history may have another `Add` of that amount at 152. |
| Is uncertain | A later leader may have dropped it, let another transaction write the same values at 152, and voted again. |

Any rule therefore either hides the lost commit or lists the live one. A needless entry costs a dismissal, and `apply` refuses it. A hidden one breaks P8.
One run had 153 live transactions with kept votes. While the new primary's log reaches the vote, a search of it could refute more of them. That was not built.

An unknown outcome remains where only lost replicas had the deciding vote. That transaction may have aborted.

## Options

| Option | Verdict |
|---|---|
| Drop kept votes at the merge | It [lost parts of entries](bugs/kept-vote-drops-lost-part.md) whose proof arrived later. |
| List a kept vote only if another part proves the loss | The first design. `TestRejoinExportsLonePrepareOfLostTransaction` lost an acknowledged commit. |
| Also list it if the primary lacks one of its writes | The second. `TestRejoinExportsLonePrepareOfOverwrittenTransaction` has no such write. |
| Decide by the primary's row versions alone | A later write or deletion hides the answer, and an older version does not separate an abort from a loss. |
| Ask the new primary for the outcome | It forgets outcomes after 30 s, long before its log loses them. |
| Hold the cut below the vote of every commit that the standby has not received | It would give nothing up. Change batches would have to carry votes, and every cut would lag. Not built or measured. |
| Delete kept votes in `Summarize` | It would depend on an operator's call, and on one node's view of the unmerged batches. |
| A longer resolution timeout | It only makes the wrong entry rarer. |

## Changed tests

- `TestKeptVoteStaysUntilAnotherPartProvesTheLoss` required no entry for a lone kept vote under the first two designs, and now again requires one.
- The simulator forbade every entry of a live marker. It now allows an incomplete one with an unknown outcome, if all that survives of the marker's part is an uncertain kept vote (`TestLostHistory` 100007).
  The check of a run with one `node recover` lacked that exception, and failed `TestRecoveryBesideWitness` 220347 and 220627 at 6fc44e80. Their entries had one and two uncertain votes below the fork, and no other part.
- `TestKeptCommitOfLonePrepareHasNoEntry` gave the primary no row of its live commit, which is also the state after a loss. It now has the row.
- `TestRecoveryExportsNoPrepareThatAnIntactShardLacks` required a recovery to succeed while all queries are lost. They are now lost until the first attempt ends, and its repeat must succeed.
