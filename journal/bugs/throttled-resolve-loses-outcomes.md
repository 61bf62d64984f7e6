# A caller with a byte rate could not resolve the commits of a paused node

**Found by** an independent tester (a model), on the limit of abort records, which had caused it.

**How it showed.** A client with 8 KiB/s started 1,500 range deletes on 64 shards, and a node was paused. About 310 ended with `ErrOutcomeUnknown`.

**Cause.** The byte rate lowered the caller's limit of abort records, to 40 such resolutions per node. The other nodes refused at once, so the retries collected on the paused one, and each needed a `Resolve`.

**Fix.** The limit follows from memory alone, which is what protects the other callers.

**Cost.** A caller with a byte rate can cause as many abort records as any other. One that loses more calls than that limit covers still gets unknown outcomes.

**Test.** `TestResolveIsChargedToItsCaller`.
