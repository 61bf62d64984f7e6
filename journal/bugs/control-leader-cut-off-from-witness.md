# One node's link decided whether its site reached the witness

**Found by** an independent tester (a model), on the witness.

**Symptom.** With one site down, a cut between the witness and the other site's control leader stopped the primary's reads, or the standby's automatic failover.

**Cause.** Only the control leader sent votes and lease requests, and only directly.

**Fix.** After 300 ms without a direct reply, it also sends them through its live peers. To the arbiters that is only delay and duplication. Moving the leadership was rejected: the node with a link may be outside the control group, or lack the link to the other site.

**Cost.** It needs deployment version 5. While the witness is down, each peer gets 10 more messages a second.

**Tests.** The scenario `control-leader-cut-off-from-witness`. `sim`: `TestPrimaryReachesWitnessThroughFollower`, and such cuts in the sweeps.
