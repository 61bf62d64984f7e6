# An interrupted Java thread did not release its snapshot

**Found by** an independent tester (a model), on the Java and Python clients.

**Symptom.** 32 cancelled reports took all snapshots of the site.

**Cause.** The interrupt flag ended the release before it was sent.

**Fix.** `close` clears the flag, repeats the release after another interrupt, and restores the flag.

**Tests.** Scenario `java-interrupt-leaks-snapshots`.
