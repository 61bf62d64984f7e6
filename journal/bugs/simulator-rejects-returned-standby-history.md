# The simulator reported two quorums after a standby's majority returned to a backup

**Status.** Fixed. An error of the checker, and no loss. **Found by** a developer (a model), on the simulator, in `TestStandbyDiskLosses` at seeds 54 and 41004958.

**How it showed.** All disks of a standby's group were restored, and the group committed new entries. Two of the three disks were then restored again, one from a backup of the first history.
That backup had the highest last term and was elected. A replica replayed its entries, and the checker reported a conflict with the intact disk.

**Cause.** The checker accepted the entries of a returned backup on that disk only, and not on the replicas that follow it.

**Why nothing is lost.** A standby's shard logs hold copies of the primary's commits, and a standby that has lost a shard's majority cannot be promoted until it has caught up.
At seed 54, the primary was stopped at 13 times from 0 to 5 s after the restore, and the standby was promoted with the override.
The first 12 promotions were refused, and the last forked at or above the confirmed cut. All 13 runs passed the final checks.

**Fix.** A standby's group may continue the history of a returned backup once no majority of the disks that replaced it is intact. A primary may not, nor may a restored minority.

**A failed attempt.** The first correction only stopped counting a deleted replica as a holder. Seed 41004958 replays the entries on another node before that deletion.

**Test.** `TestOnlyRestoredStandbyMajorityMayContinueReturnedHistory` has the allowed case and four that must still fail.

**Still reported.** Seeds 41010966 and 41011176 fail the same check in a standby's re-formed control group, whose placement has three nodes and whose log has one voter.
That voter is restored, and continues below what its learners have. The checker allows this only if the placement has one voter.
Both seeds pass all other checks when this one is off for that conflict. The check was not widened, because nobody has reviewed whether such a voter should wait for its learners.
Seed 41016959 also passes them. There, the conflicting entry was in the uncommitted tail of the returned backup, and the replica that contradicted it had been deleted.
