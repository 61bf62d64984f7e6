# A node that had missed two switchovers distrusted its intact disk

**Found by** an independent tester (a model), on real processes.

**Symptom.** The node returned while another was down, and the primary served nothing until that one returned too.

**Cause.** A large gap in the state version, or a forced promotion, counted as a missed recovery. Every new timeline makes such a gap.

**Fix.** The state records the last version at which the control group or a shard continued without its majority, or the site lost history. The old signs mark the disk only together with that, or with a new instance of the site.
A disk from before deployment version 5 keeps the old test, because nothing recorded its site's recoveries.

**Tests.** The scenario `node-misses-two-switchovers`. `control`: `TestOnlyRecordedRecoveryMarksDisk`.
