# Health watches without credentials took a node to twice its memory budget

**Found by** an independent tester (a model), on the fixes to credentials and limits.

**Symptom.** 16,000 watches with 30,000 bytes of metadata each took 1,040 MiB, with a budget of 512 MiB.

**Cause.** The calls were limited only per connection, and each keeps its metadata.

**Fix.** A node admits 224 health calls with more than 2 KiB of metadata. The peak in the reproduction fell to 427 MiB. A limit on all watches would have let anyone stop a load balancer's checks.

**Cost.** Further health calls with large metadata get `THROTTLED`.

**Tests.** `server`: `TestHealthWatchesWithLargeMetadataAreLimitedPerNode`.
