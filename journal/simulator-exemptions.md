# Narrowing the simulator's exemptions

A model's review of release 4ec7aff2 listed checks that let more pass than the guarantees do. Another model narrowed each to the cause that the documents allow,
judged from the disks, messages and faults that the simulator sees. [Its README](../internal/testing/sim/README.md#not-simulated) lists what is still excluded.

| Check | It let pass | It now requires | Evidence |
|---|---|---|---|
| Exported deletions | Any row entry that deletes a live key with an unknown outcome | A compared base that lacks the key and has dropped key lists | An export of keys that the base never had fails 2 of the 8 default seeds of a reinitialized site. It passed before. |
| Runs that end in a fenced single site | Wrong reads, split transactions and lost commits | A replay against the state that `site detach` makes of the disks | 2 of 4 default seeds showed [a stale read and a split transaction](bugs/gateway-follows-second-majority.md) at once. |
| A promotion during a standby's repair | Any data after a correct fork | The rejoin and all final checks | No failure in 96 seeds |
| Loss windows without an end | Every one after an operator's promotion | A doubt about the limit since the sites' last contact | Open windows wherever no witness is enrolled fail `TestChangeFeedsAcrossFailovers` at seed 9, which passed before. |
| Two quorums | Any in the whole site, after one recovery message or hidden rollback | A fork at the tail of the recovered or rolled-back log of that group | `TestRollbackAllowsOnlyForksAtItsTails` forges three others. |
| A standby's wait for one isolated observer | Any such wait, even of a moment | A wait of 5 s after the faults, while no other external observer has the stamp | The wait occurred in 1 of 600 seeds. No deliberate fault was caught: one that awaits all external observers passed 40 seeds. |
| False overrides | Stale reads, refused tokens and late losses for the rest of the run | The override's own timeline, until the sites agree on it | The sites agreed after a false override 58 times in 900 seeds. No deliberate fault was tried. |
| Demands for the override | All in sweeps, and all after any restart in scripts | No arbiter in contact that could decide | A promotion that ignores the witness fails seeds 6 and 26 of `TestSeedsWithAutoFailover`. No seed up to 30 failed before. |
| Disk losses of a standby | An expired feed after a change of roles | Deleted. Those for retractions and incomplete entries were gone already. | No failure in the sweeps |
| A resumed primary's transactions | A standby that compares no digests | The vectors of the lost interval arrive late | That mutant fails 16 of the 18 runs of three scripts. It passed all before. |
| Half-committed transactions | A rolled-back log that has the commit record, or a prepare that compression hides | Decompressed logs without that record | `TestRolledBackLogExcusesOnlyPartThatItCannotCommit`. None of 500 seeds of a rolled-back majority needed the exemption. |
| Entries that `reconcile apply --all` skips for a range read | Whatever the product's read marks cover | The range's hash tag or shared prefix, which the checker computes | A range mark that covers its whole shard fails `TestReconciliationApply` at seeds 1022, 1052 and 1059, which passed before. |
| The override for a restored primary without a witness | Any after a notice of the standby | Also an election, a restart or a gap in the standby's heartbeats | No deliberate fault was caught: a needless notice passed 32 seeds, because each override also had a real gap. |

## Errors of the checker

Both [errors after a rolled-back majority](observers.md) are corrected. With the corrections applied to ac7b72b6, its seeds 100201 and 100194 pass.

- A shard with an intact replica may keep its history. The standby then counts as a prefix, until the shard's log forks at the rolled-back tail or the primary fences itself.
- A live transaction may have an entry with an unknown outcome if the entry is of the copied timeline, and a node has started from a copied log that has its vote above the commit index.

## Fragile seeds

A sweep failed if its default seeds lacked a rare event, and an expected failure searched four seeds. Any commit could flip either.
Sweeps now continue up to eight times as far while an event is missing, and the searches cover 64 seeds. Both check every seed that they run, and stop where they did before if that suffices.

## What failed on the way

- **Forks were first found from the entries that a sync left in the log.** The control group commits and releases entries in one sync, so the first different entry was missed, and a later one was reported. The check now also reads the log of the previous sync.
- **A backup on a standby counted as a holder of its entries.** In 1 of 80 seeds of `TestStandbyDiskLosses`, a restored sole voter continued below the backup of its learner. A standby's group with one voter may do that.
- **An open window after a restarted witness failed the new check.** The promotion's plan had an end. The override then enrolled the witness, and the result had none, because the record was newer than the primary's last vote. That is on the safe side, and counts as a doubt.
- **Two new checks were weaker than the old ones,** as an independent tester (a model) found in a review. "Two quorums" missed a conflict with a replica that had caught up by snapshot. It now follows both histories to their branch, which must be an allowed fork. Scripts accepted a demand for the override after any doubt, and now also require a restart or a lifted limit.

## Still wider than the documents

- Any election in the standby's control group counts as a doubt. The manual names only a restart, or 2 s without a leader.
- A contact takes 1 s without a fault, so only 11 of 48 promotions in 300 seeds of `TestSeeds` had to report an end.
- Demands for the override are not checked after lost history, or between a disk's replacement and the next contact.
- A restarted standby waits for an isolated node if the primary's other nodes have lost their disks. P3 names that wait only "without the other site".

## A standby that loses its majority in its first half second

Seed 56 of `TestRollingUpgrades` from version 5 failed with "needless override". Two of the standby's three disks had been wiped at 0.26 s, so the override was needed.
The checker knew no control nodes of that site, because it took them only from a state whose arbiter record named both instances, and a new deployment's record first names only the standby.
It now takes them from any state whose record names that instance. The condition for the override is unchanged: most of those nodes must have lost their disks.
