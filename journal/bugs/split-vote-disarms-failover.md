# A split vote disarmed automatic failover

**Found by** an independent tester (a model), from a lead.

**Symptom.** After the primary's loss, an election of the standby's control group took two terms. The loss window became open-ended, so the standby never took over.

**Cause.** A leader continued only the run of the directly preceding term, because a relayed suspension ends a term.

**Fix.** With an enrolled witness, that relay is no vote, so a leader continues a run across up to 64 terms, and its own. The limit of 2 s stays: without it, a process that was cut off could vouch for a majority that has been reverted meanwhile.

**Tests.** The scenario `split-vote-disarms-failover`. `sim`: `TestSplitVoteLeavesStandbyArmed`.
