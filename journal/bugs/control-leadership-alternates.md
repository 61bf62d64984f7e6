# Two control voters handed the leadership back and forth

**Found by** the simulator: `TestSiteServesBesideNodeWithLittleBandwidth`, in one of 45 seeds.

**Symptom.** A slow node was dead for all peers but one. The control leader changed every 200 ms, the cut stood still, and writes were refused.

**Cause.** That one peer asked each control voter to leave the leadership to a node that reaches both ends. No voter did, but each saw only its own role.

**Fix.** A leader with that role does not hand over to a voter that has lost the same nodes.

**Test.** `TestControlLeaderStaysIfNoVoterReachesMore` in `control`.
