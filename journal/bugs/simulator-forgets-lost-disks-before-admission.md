# The simulator forgot a standby's lost disks before the primary had admitted it

**Status.** Fixed. An error of the checker. **Found by** a developer (a model), on the simulator, in `TestSeeds` at seed 41007545.

**How it showed.** "Needless override": the primary gave its standby no vote, although the checker counted no lost disk.

**Cause.** Both of the standby's disks had been wiped, so the override was due. The standby had all its replicas again while the first request for the override was pending,
and the checker cleared its record of lost disks at that repair. A repair does not return a vote.

**Fix.** The checker remembers the one instance that followed the loss, if the primary has not recorded it at the repair.

**Test.** `TestRepairKeepsEvidenceOnlyForUnrecordedInstance`. The seed passes.
