# A node that had missed the return of the lag limit served stale direct reads, and acknowledged a commit late

**Found by** the simulator, when a developer (a model) ran one of the lease's tests on 40 deployments instead of 2.

**Symptom.** 11 of the 40 failed. The node answered direct reads after a promoted site's first write. In one, it acknowledged a lost commit after the reported window. Neither was shown on processes.

**Cause.** Such a node learns that its state is outdated from an epoch fetch. A direct read and an acknowledgment wait for none.

**Fix.** A gateway relies on a lifted limit for those only within 250 ms of a served fetch. A direct read then becomes a bound one, and an acknowledgment waits for the next fetch.

**Cost.** While the limit is lifted, an election in the control group also delays acknowledgments.

**Tests.** `TestNodeThatMissedReturnOfLimitServesNoStaleRead`, now on 16 deployments. It passed on 60.
