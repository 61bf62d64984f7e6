# A second reading of the correctness work

A model that had written none of the changes since 4d6bfe6 ran the restore, settings, job, reconciliation and precondition
scenarios on processes, read the new protocol code, and compared every modified test with its earlier form.

## Faults found

| Fault | How it showed | Fix |
|---|---|---|
| A rejoin after a restore exported **live** commits as complete entries, so `reconcile apply` would repeat their `Add`s. | `TestPromises` failed once. With a copy of stopped nodes, 2 of 12 simulator seeds did. | An incarnation names its site, and the site that lacks one of its own is the restored one. |
| After the unnoticed rollback of two replicas, the third returned with a higher term and won the election. It had both others rebuilt, which left the group without a leader, or replaced their rows without an export. | On processes in two of two runs: `rejoin` failed. Then 12 of 12 seeds. | The returning replica yields to the majority. |
| Until it was rebuilt, that replica served row diffs to peers that had rolled back. Their own rows were replaced without an export. | 2 of 120 seeds after the previous fix | A source must have applied an entry of its current term. |
| A sole voter dropped its unusable log while its group was growing. | A package test | The voters count, besides the placement. They are those of the last checkpoint, so for a minute or two after growing, a node refuses to start when it could have been repaired. |

The simulator had missed the first three because it copied disks in an instant. Operators stop or pause the nodes, so **both**
histories have an election right after the copy. The rule "the earlier branch is the restored one" then meets a tie, and it
chose the list of inherited commits that change batches omit. And the random skip of terms gives the lost history the higher term about every second time.

### What was tried for the returning replica

| Change | Failed seeds |
|---|---|
| None | 12 of 12 |
| A leader that most voters contradict rebuilds itself, and waits for their answers before it orders a rebuild | 3 of 12. With a compacted log it sees no contradiction, and sends row diffs. |
| Also: a starting replica yields if most voters have advanced in a term before that of its applied entry | 0 of 60, then 2 of 120 further ones |
| Also: the check of a row diff's source | Those two pass |

Comparing the voters' last entries instead of their terms was rejected: two restored disks that are catching up would outvote the only intact one.
Solved [later](rolled-back-majority.md): a replica that was only paused, or that returns while one of the others is down or restarting. In 1 of 150 further
seeds it took over the control group, whose state was then older than the nodes', and no procedure started.

Another of those seeds exported a live commit as an incomplete entry, which cannot be applied. The copy had a close record that the
original history had dropped. `inherited_up_to` now settles that, except for a prepare that was undecided at the election.

## Read without a counterexample

Direct reads and client-sent prepares, including a refusal by only one of the nodes and a reconnected stream; acknowledgments
from the log's writer; packed outcomes; the base's commit, migration, pins and recovery; jobs; the lag limit and the deployment version.
Range locks and the merges of the tiers were not read. Authorization was not tried on processes.

## Modified tests

| Test | Verdict |
|---|---|
| The simulator's check of failed conditions | Less strict for every bound read. Now only a direct read moves the start of the interval. |
| The simulator's monitor, read checks and lag check | As strict. The exceptions cover only direct reads, which have checks of their own. |
| Runs with lost history | They replay no reads. No earlier run became one of them. |
| The acceptance test's apply and duplicated commits; the crash test; the handshake tests | As strict or stricter |
| Damage to `STATE` and metadata, and queue tombstones | Now only in the new format. The code for the first two is shared. |
| Seven deleted files, and the tests of pins in memory and of batch sizes | Their mechanisms are gone. `TestLayoutsAreEquivalent` and `TestDamageNeverYieldsWrongEntries` cover old views and damaged blocks. |

The simulator now also has a faulty encoder in every seed, and a sweep with automatic re-replication.
