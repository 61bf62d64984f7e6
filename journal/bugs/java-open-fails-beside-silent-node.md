# A Java client with a short timeout could not open beside one silent node

**Found by** an independent tester (a model), on the Java and Python clients.

**Symptom.** With 2 s or less, every `Client.open` failed.

**Cause.** It waited 2 s for every node, and the timeout failed that optional wait.

**Fix.** It waits for a majority of each site, as Go and Python do, and the timeout does not end that.

**Tests.** Scenario `java-open-fails-beside-silent-node`. Conformance: `SilentNode`.
