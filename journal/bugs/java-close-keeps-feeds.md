# A closed Java client kept its feeds open

**Found by** an independent tester (a model), on the Java and Python clients.

**Symptom.** After 12 such clients, the next feed was throttled.

**Cause.** A feed has its own channel, which the client did not know.

**Fix.** The transport tracks and closes every channel.

**Tests.** Scenario `java-close-keeps-feeds`.
