# A standby answered with arbitrarily old rows

**Found by** a reviewer (a model), who used the product as an operator would.

**Symptom.** With the link cut and the lag limit lifted, HTTP returned a 30 s old value without an age, and Java a 47 s old one. Only `export` and `backup` checked the age, in the command.

**Fix.** The gateway checks the age where it chooses a standby's read point, so one check covers every interface, and clients of earlier releases too. A check at each read was rejected, because it would end long snapshots.
The age is that of the cut on the primary's clocks, and at least the monotonic time for which the cut has stood still. So a frozen standby refuses even if the primary's clocks were ahead.
Clients try three more nodes, because a node that is cut off from its site has an old cut. `/readyz` stays ready, or a load balancer would also drop the callers that accept any age.

**Tests.** `gateway`: `TestStandbyRefusesReadPointAboveMaximumAge` and `TestCutThatStandsStillAgesWhateverThePrimaryClockSays`, with mutants. `conformance`: `TestStaleStandbyNeedsAcceptableAge`. `e2e`: `TestCopyOfStaleStandbyNeedsAcceptableAge`.
