# One isolated standby node made new clients read from, and write to, a replaced primary

**Found by** an independent tester (a model), on the fixes to jobs, transactions and timelines.

**Symptom.** After a promotion, 10 to 16 of 60 runs of `get` were stale.

**Cause.** The [first fix](new-client-reads-replaced-primary.md) took any node that knew a shard leader for its site's answer, and an isolated node keeps naming itself.

**Fix.** A majority of each site's listed nodes must answer.

**Cost.** A new client waits 2 s if half of a site's nodes are silent.

**Tests.** `client`: `TestOneNodeThatNamesItselfLeaderDoesNotAnswerForItsSite`.
