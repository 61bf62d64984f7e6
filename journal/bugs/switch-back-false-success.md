# A switchover that directly followed another exited with 0 and exchanged nothing

**Found by** an independent tester (a model), on failover.

**Symptom.** `switchover --site west` printed that west was now the primary.

**Cause.** The new primary finishes its side one link delay after the old one, and took any request until then for a repetition.

**Fix.** A site that is taking over answers with a transient refusal, so the request waits and then starts the opposite switchover.

**Cost.** None.

**Tests.** `failover`: `TestSwitchoverBackIsNotTakenForARepetition`.
