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

**Row versions can list a kept vote.** A transaction can have a kept vote and commit above the fork, while all of its decisions and later votes are on lost disks.
The first design gave it no entry, which a second reader (a model) found to break P8. The collector now reads the keys of each kept vote, and their tombstones, from the primary:

| Last change of a key | Meaning |
|---|---|
| Of a put or deletion, from the vote to the fork | Not lost: a lost commit would have held that lock. This outranks the next row, unless the vote is uncertain. |
| Below the vote, or none for a put or an `Add` | The write is missing, so the part is an entry with an unknown outcome (version 4). |

Such an entry stays incomplete until another part proves the loss, because a live row that was deleted before the fork is missing too. The cost is one read per kept vote.
`TestRejoinExportsLonePrepareOfLostTransaction` loses an acknowledged commit in this way.

## What this gives up

A lost part still gets no entry if it only deletes absent keys, or if all of its keys have changed before the merge: by another `Add`, or by any write after the fork.
A live commit leaves the same versions, so listing those parts would also list live transactions. One run had 153 live ones with kept votes.

An unknown outcome remains where only lost replicas had the deciding vote. That transaction may have aborted.

## Options

| Option | Verdict |
|---|---|
| Drop kept votes at the merge | It [lost parts of entries](bugs/kept-vote-drops-lost-part.md) whose proof arrived later. |
| Decide by the primary's row versions alone | A later write or deletion hides the answer, and an older version does not separate an abort from a loss. |
| Ask the new primary for the outcome | It forgets outcomes after 30 s, long before its log loses them. |
| Hold the cut below the vote of every commit that the standby has not received | It would give nothing up. Change batches would have to carry votes, and every cut would lag. Not built or measured. |
| Delete kept votes in `Summarize` | It would depend on an operator's call, and on one node's view of the unmerged batches. |
| A longer resolution timeout | It only makes the wrong entry rarer. |

## Changed tests

- `TestKeptVoteStaysUntilAnotherPartProvesTheLoss` required a pending entry for a lone kept vote, which `TestKeptCommitOfLonePrepareHasNoEntry` forbids. It now requires none, and still the whole entry after the proof.
- `TestRecoveryExportsNoPrepareThatAnIntactShardLacks` required a recovery to succeed while all queries are lost. They are now lost until the first attempt ends, and its repeat must succeed.
