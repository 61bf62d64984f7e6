# A Java client's standby reads waited for good after a revert of both sites

**Found by** an independent tester (a model), on the Java and Python clients.

**Symptom.** Each failed with `UNAVAILABLE`, while a new client read at once.

**Cause.** Java's floor only rose. Python asked the primary only with the time that the failed read had left.

**Fix.** After a failed standby read, both ask the primary, if necessary at the start of the next read.

**Tests.** Scenario `java-standby-reads-wait-after-rollback`. Conformance: `TestStandbyReadAfterRevert`.
