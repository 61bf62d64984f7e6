# An obsolete refill exhausted a standby node's memory

**Found by** an independent tester (a model), on the standby.

**Symptom.** A node returned while its log's holder was paused, and began a slow refill. It then caught up from the log, and its delta grew to three times its limit.

**Cause.** Nothing cancelled the fetch, and no checkpoint runs beside one.

**Fix.** A fetch ends when its leader hears the primary and needs no refill, or when the replica has passed its rows. A silent link and a round of refills do not end it.

**Tests.** `TestOutageLogEndsRefillOfReturnedReplica`, and the scenario `obsolete-refill-exceeds-memory`.
