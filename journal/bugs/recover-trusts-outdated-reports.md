# `node recover` printed "Done" before it had recovered anything

**Found by** an independent tester (a model).

**Symptom.** Two of four nodes restarted with empty disks, and `node recover --force` followed within 2 s. It reported an available site after 0.4 s.
A survivor then restarted and lost the order, so the site stayed fenced until the command was repeated. No commit was lost to this.

**Cause.** The control group had survived, and a shard's last report counts for 2 s. The nodes were alive, so the status showed a leader for every shard.

**Fix.** The command renews its order until it has a status from 3 s after its start, in which every shard of a primary also has a majority of current voters. The recovery itself starts as early as before.

**Related.** The command advised wiping the lost nodes. Nodes that were only cut off can rejoin, and wiping two of them then destroyed a majority again. The advice now excludes a node that has been up since.

**Tests.** `TestRecoveryRightAfterRestartWithEmptyDisksWaitsForTheCut`, `TestPrimaryIsRecoveredOnlyWithCurrentMajorities`.
