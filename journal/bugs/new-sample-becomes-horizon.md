# A new clock sample could count as old

**Found by** an independent tester (a model), in one of 200 runs of `TestRetentionUnderFaults`. It was not shown on real processes.

**Symptom.** A row that was immutable for 3 s was replaced after 2.2 s. TTLs from the last write used the same wrong horizon.

**Cause.** No sample had committed for over 7 minutes. A node read the last one, and added the time that it had measured since. Before its search for a horizon, a sampler that had measured
a minute less committed the successor. The search found that sample, and took it for a minute old. So the stall must exceed the period, and the commit must fall between two reads.

**Fix.** The search ends at the sample from which the node has measured.

**Test.** `retention`: `TestNewSampleIsNoHorizon`.
