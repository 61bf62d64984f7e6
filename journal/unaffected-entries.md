# Applying only unaffected entries

## Problem

A failover lost `if-value account/1 500; add account/1 -500`, its client repeated it, and `reconcile apply --all` left the balance
at -500. The command asked only whether an entry would undo a client's write, and an `Add` never does.

The question is now whether the entry's keys are exactly as its transaction saw them. Asking it showed four more ways to fail:

| Case | Detection |
|---|---|
| A repeat writes another invoice key, and shares only a counter or a deleted order | Any changed key skips the entry, whatever the mutation |
| The condition was on a key that the transaction does not write | The commit records whether it had such a read |
| A debit has read a lost credit, which the operator dismisses, or which is not merged yet | The pass remembers the keys of entries that were dismissed after the later one's fork |
| A second failover loses the repeat too, so no client's write is left | Likewise for applied entries of another timeline |

A repeat that writes no key of the original is detected [if it reads one](bugs/conditional-repeat-applied-twice.md), and [otherwise not](bugs/blind-repeat-applied-twice.md).

## Recording reads

| Option | Verdict |
|---|---|
| Skip every conditional entry | Safe, but skips every read-modify-write. Entries from before version 4 get this |
| Store the read keys and ranges in each commit | Exact, but every commit would carry them through the log and across the link. Not built |
| One more value of the existing byte: all reads were on written keys | Chosen. No byte is added. Two reads among three writes take 170 ns instead of 9 ns at the leader, without an allocation, on a loaded machine |

### An export with a gap

A tester (a model) discarded the archive. A lost deposit had left the log, and a later payment that required it was still there. The payment was the key's last change,
so the deposit left no entry for that key, and `apply --all` applied the payment to a balance of 0. The proof from earlier entries had assumed that every lost write has one.
`LostReader` now exports each commit after a gap as if it had read other keys, so it needs its ID (`TestCommitAfterGapMayHaveReadUnexportedWrite`).

The same held for `site detach` with a damaged outage log, which also dropped the rest of the segment without a warning. It now warns, and marks the batches that do not continue
the replica or the earlier records on that disk (`TestCommitsAfterGapInOutageLogNeedReview`).

### A deletion in the gap

The third variant: the gap had a deletion, the replicas were rebuilt and so had no key lists, and a later `if-absent` was still in the delta, which does not pass through `LostReader`.
The deletion left no entry at all, and `apply --all` wrote over the live row.

The rule is now that each lost write has an entry, or else the later conditional commits that could have read it need review.

| Option | Verdict |
|---|---|
| Mark the delta's commits at the fork | Replicas have different checkpoints and key lists, so their lost batches would differ |
| Mark them if the archive was discarded | The promotion clears that state, and a gap has other causes |
| Replicate the exporter's finding of a gap | Needs a new record, and the deletion would still be missing from the log. Not built |
| Compare rows with the primary, as a base without a common timestamp does | Chosen. It follows the row export if there is a gap and the key lists do not reach the fork. No format changes (`TestExportWithGapComparesRowsForUnlistedDeletions`) |

Each key that only the primary has gets a deletion with an unknown outcome, which blocks the later entry. Once the primary's checkpoint has passed the fork,
that includes the keys that it has created since, [as in any comparison](bugs/comparison-omits-deletions.md). The differing rows cross the link twice, for the comparison and for the refill.

**A second cause.** The shard test then passed, and the script still failed. The log took every row with an unknown outcome for a kept vote, because both name the control group
as a participant, so it neither listed nor counted the row. That hid such rows of every other export too, except diverged ones (`TestRowWithUnknownOutcomeIsNoKeptVote`).

A diverged replica (H9) [compares its rows too](bugs/diverged-export-omits-changes.md). It sends its delta first, so it marks those commits if its key lists
do not reach the common timestamp (`TestDivergedCommitMayHaveReadUnlistedDeletion`).

## Remembering settled entries

A dismissal could write a receipt per key, as an apply does. But earlier releases' dismissals have none, and neither has one that
a rejoin merges. The version of the entry's mark exists in every case, so the pass uses that. A purged entry counts as writing every key.

`--all --overwrite` still overwrites with entries that have no `Add`, condition or read. Writing those twice changes nothing,
and entries from a backup, whose keys all count as changed, need it.

## A million IDs

Each request of 10,000 IDs scanned the whole log at least twice. A longer list now takes the one pass of `--all`.
While entries can still be merged, requests still scan the pages before theirs.

One run each: 1,000,000 entries of two keys, IDs in random order, two nodes and the command on four cores, at a load average near 50.

| Command | Time | The command's peak memory |
|---|---|---|
| `apply --all --dry-run`, naming 500,000 entries | 50 s | 223 MiB |
| `apply --dry-run --ids-from`, transaction IDs | 83 s | 206 MiB |
| `apply --dry-run --ids-from`, the export | 70 s | 160 MiB |
| `apply --ids-from`, entry IDs | 227 s | 179 MiB |
| `show` of one transaction | 0.9 s | 48 MiB |

The lookup scans the log. An index by transaction ID would add a row to every merge, backup and purge, to save that second.

## Two reports of testers

`apply --all` exited with 0 while a node that was down held spooled commits. The status did not count those, and the command only warned
of the batches that it did count. The status now counts the replicated list of holders, and `--all` fails while the count is not zero
(`TestRestartedSiteRemembersDeadSpoolHolder`, `TestApplyOfAllFailsWhileLostCommitsAreNotInTheLog`).

Another report survives only as a note that 80 values were never traced. Its history, trigger and binary are in neither the journal nor the
commit log, so it could be neither repeated nor refuted.
