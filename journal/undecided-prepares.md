# When an undecided prepare gets an entry

## Problem

A fork after `node recover` exported every prepare that was still in doubt. Three failures gave an entry with an unknown outcome to a transaction that was not lost:

| Failure | Cause |
|---|---|
| `TestKeptCommitOfLonePrepareHasNoEntry` | The log deleted an entry of a live transaction only if it had the votes of all participants. |
| `TestChangeFeedsAfterLostHistory` 31019, `TestLostHistory` 100007 and 100061, at 2587ef16 | It had all votes, but one was uncertain. The unobserved rollback that was first blamed only made the survivors outdated. |
| `TestRecoveryExportsNoPrepareThatAnIntactShardLacks` | The fork waited 2 s for resolution, because a recovered shard's silence looked like a lost query. |

Each made an entry from a lack of evidence. An entry now needs evidence.

## Design

**A prepare is exported only once every participant has answered.** A recovered shard that has no record, or an uncertain one, answers `TXN_STATE_LOST`.
If no answer decides the transaction, the gateway reports it as unresolvable, as it does for destroyed shards. A recovery or rejoin waits for all other prepares.
After 30 s a recovery fails and can be repeated. Deployment version 3 lacks that answer, and keeps the timeout.

**A vote at or below the promotion's fork is no entry.** No cut passes an undecided vote, so the shard had decided this **kept vote**, and the survivor is outdated.
Its rows are merged, but no reader lists or counts them until another part proves the loss: a decided part, from either site, or a vote above the fork.
The tombstone sweep deletes the rest, because it runs only once both sites have merged everything.

## What this gives up

A transaction can have a kept vote and commit above the fork. Suppose that all of its shards lose their majority, that neither a survivor nor the standby has a decision or a later vote,
and that the survivor does not get the commits up to the fork. Its kept part then gets no entry, where it had one that `apply` refused. Commits that the same survivor never received have none either.

A second reader (a model) found that this falls short of P8, which promises an incomplete entry when any part survives. Row versions could narrow the gap:
a primary's row that is older than the kept vote proves that the transaction is not live, and P8 allows an entry that may have aborted. That is not built.

An unknown outcome remains where only lost replicas had the deciding vote. That transaction may have aborted.

## Options

| Option | Verdict |
|---|---|
| Drop kept votes at the merge | It [lost parts of entries](bugs/kept-vote-drops-lost-part.md) whose proof arrived later. |
| Compare the prepare's keys with the primary's row versions | A later write or deletion hides the answer, and an older version does not separate an abort from a loss. |
| Ask the new primary for the outcome | It forgets outcomes after 30 s, long before its log loses them. |
| Hold the cut below the vote of every commit that the standby has not received | It would give nothing up. Change batches would have to carry votes, and every cut would lag. Not built or measured. |
| Delete kept votes in `Summarize` | It would depend on an operator's call, and on one node's view of the unmerged batches. |
| A longer resolution timeout | It only makes the wrong entry rarer. |

## Changed tests

- `TestKeptVoteStaysUntilAnotherPartProvesTheLoss` required a pending entry for a lone kept vote, which `TestKeptCommitOfLonePrepareHasNoEntry` forbids. It now requires none, and still the whole entry after the proof.
- `TestRecoveryExportsNoPrepareThatAnIntactShardLacks` required a recovery to succeed while all queries are lost. They are now lost until the first attempt ends, and its repeat must succeed.
