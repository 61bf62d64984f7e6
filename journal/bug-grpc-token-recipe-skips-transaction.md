# The resume token that `feed.proto` described skipped the second of two requests with one ID

**Found by** an independent tester (a model), on clients.

**Symptom.** A gRPC consumer that built a token after the first of such a pair never got the second.

**Cause.** The instructions predated token format 2, so they left out the fingerprint.

**Fix.** `feed.proto` says how `next_fingerprint` goes into a token. A node cannot correct the old token, because it is the same after either request.

**Cost.** A consumer that builds tokens must change if writers reuse transaction IDs. The changelog has that step.

**Tests.** The scenario `grpc-token-recipe-skips-transaction`. It is the tester's, with the new instructions, and fails with the old ones.
