# Python and Java updates that scanned starved beside faster writers

**Found by** an independent tester (a model), on the Java and Python clients.

**Symptom.** About 100 attempts conflicted, at the head of a queue, with over 16 ranges, or with over 1,000 keys.

**Cause.** Python locked only the observed part of a scan, and dropped the locks beyond its limits. Java merged all ranges into one, of which a node locked only the first writable prefix.

**Fix.** From the third conflict, Python locks the requested ranges. Both merge the neighbors with the longest common prefix, and lock 10,000 keys in one request, as Go does.

**Tests.** Scenarios `python-queue-consumer-starves`, `python-many-ranges-starve` and `java-merged-ranges-starve`. Conformance: `QueueHead`, `ManyRanges` and `ManyKeys`.
