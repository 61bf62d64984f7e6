# One stalled S3 listing stopped a continuous backup's bases and retention

**Found by** an independent tester (a model), on the use of libraries.

**Symptom.** No base and no warning for 200 s.

**Cause.** Listings had no timeout.

**Fix.** Every call ends after two minutes without a transfer.

**Cost.** None.

**Tests.** `objectstore`: `TestStalledListingTimesOut`.
