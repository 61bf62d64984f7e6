# The feed delivered two requests with one ID and timestamp as one transaction

**Found by** an independent reviewer (a model), on the documented guarantees.

**Symptom.** Two commits on different shards appeared as one transaction with the mutations of both.

**Cause.** The feed grouped the shards' parts by timestamp and ID, and left out the fingerprint.

**Fix.** It groups by the fingerprint too, and never ends a response between such transactions. A token between them also has the next fingerprint.

**Cost.** Resume token format 2, at deployment version 3 and only for such a position. A released client cannot express it, so it [gets an error](grpc-token-recipe-skips-transaction.md).

**Tests.** `feed`: `TestRequestsWithOneIDAndTimestampAreSeparateAndResumable`. Scenario `feed-merges-reused-id`.
