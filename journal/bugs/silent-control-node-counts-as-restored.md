# A primary with one restored control node of three needs the override

**Status.** Open. A stall, and no loss. **Found by** a developer (a model), on the simulator, in `TestRevertedDisks` at seed 41011159. It has not been shown on real processes.

**How it shows.** A deployment has no witness. A shard's majority is restored, with only one control node among it. Both sites restart before the primary has accepted those disks,
and an intact control node starts late. The primary then serves nothing, although every node answers. If that node starts with the others, it serves without an operator.
`status` names `standby suspend --allow-unreported-loss`, which ended the stall in 3 of 3 seeds, and the final checks passed.

**Cause.** Once a node has recorded a restored majority of any group, `hasUncheckedVoters` counts the nodes that it has never heard from as restored, in all of its groups.
The control group then stores `HasCopiedVote`, and keeps it after the intact node has answered. After a restart of the standby, a copied vote needs the override.

**No fix has been tried.** There are two candidates: record the restored majority per group, which changes the heartbeat, or clear `HasCopiedVote` once a majority shows disks that were never restored.
The second needs new evidence, because a restored node loses its mark when it has caught up. An error in either lets a copy serve beside its originals, and there was no time to test that.

**Test.** `TestRestoredControlMinorityNeedsNoOverride`, an expected failure.
