# The simulator reported two quorums after a standby's majority returned to a backup

**Status.** Fixed. An error of the checker, and no loss. **Found by** a developer (a model), on the simulator, in `TestStandbyDiskLosses` at seeds 54 and 41004958.

**How it showed.** All disks of a standby's group were restored, and the group committed new entries. Two of the three disks were then restored again, one from a backup of the first history.
That backup had the highest last term and was elected. A replica replayed its entries, and the checker reported a conflict with the intact disk.

**Cause.** The checker accepted the entries of a returned backup on that disk only, and not on the replicas that follow it.

**Why nothing is lost.** A standby's shard logs hold copies of the primary's commits, and a standby that has lost a shard's majority cannot be promoted until it has caught up.
At seed 54, the primary was stopped at 13 times from 0 to 5 s after the restore, and the standby was promoted with the override.
The first 12 promotions were refused, and the last forked at or above the confirmed cut. All 13 runs passed the final checks.

**Fix.** A standby's group may continue the history of a returned backup once no majority of the voters' disks that replaced it is intact. A primary may not, nor may a restored minority.

**A failed attempt.** The first correction only stopped counting a deleted replica as a holder. Seed 41004958 replays the entries on another node before that deletion.

**Too wide.** The next one counted learners and unsynced disks, so two intact voters among four disks passed for a lost quorum, as a reviewer (a model) found.
The checker now derives each entry's voters from the changes of members in its history.

**Test.** `TestOnlyRestoredStandbyMajorityMayContinueReturnedHistory` has the allowed cases and seven that must still fail.

**Three more seeds,** at 970928af. In 41016959, both disks of a group of two were restored. The conflicting entry was in the uncommitted tail of a backup, and the replica that contradicted it had been rebuilt.
Such a replica no longer counts as a holder once a standby has lost the majority of that entry's disks. Extending the returned history instead took three rules, and still reported the seed.

In 41010966 and 41011176, the restored founder of a re-formed group was still its only voter, and continued below its learners. Both seeds restore most of the placement, which the site notices.
Restoring that voter alone [lost a confirmed cut](restored-sole-voter-loses-cut.md), which is fixed. The checker now allows a fork at the tail of such a founder's backup, on a standby, unless some log has an entry that adds a second voter.
`TestOnlyRestoredSoleVoterMayForkBelowLearners` has the allowed case and four that must still fail.

**Still reported.** Seed 106 restores all three control voters. While two of them elect a leader, the third gets a later backup, which the checker takes for an intact holder. Nobody has checked the rest of that run.
