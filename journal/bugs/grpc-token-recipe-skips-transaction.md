# The resume token that `feed.proto` described skipped the second of two requests with one ID

**Found by** an independent tester (a model), on clients.

**Symptom.** A gRPC consumer that built a token after the first of such a pair never got the second.

**Cause.** The instructions predated token format 2, so they left out the fingerprint.

**Fix.** A node separates such requests only if `WatchRequest.accepts_fingerprints` is set, as the Go client does. For other consumers, the feed ends with an error before the pair. cf0baf1d gave them one transaction with all mutations, which never happened.

**Failed attempt.** New instructions in `feed.proto` did not help the consumers that follow the released ones.

**Cost.** Those consumers cannot get separate transactions. Their token is the same after either request, so a node would have to skip or repeat one. Two alternatives were rejected on paper:

- One response per request, with the position as an offset in the token's proof. The released Go client refuses to merge streams whose proofs differ, so it would never pass the pair.
- Votes that are distinct between shards, so that no such pair exists. That divides a shard's timestamps per epoch by the shard count, and does not help with existing history.

**Tests.** The scenario `grpc-token-recipe-skips-transaction` follows both instructions. `TestConsumerWithoutFingerprintsStopsBeforeRequestsWithOneID`.
