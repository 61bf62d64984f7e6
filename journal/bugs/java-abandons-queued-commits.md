# A short silence on a slow link left the outcomes of Java's queued commits unknown

**Found by** CI, in which `queued-one-shots-expire` failed once. It then failed 1 of 16 further runs.

**Symptom.** About 30 of 60 concurrent commits at 1 Mbit/s ended with "the transaction ID is older than the shards' record of outcomes".

**Cause.** After a second without a byte, the client stopped waiting for all of its commits, and resolved them on the same stream. Each `Resolve` has the whole request and queued behind the commits, so many arrived after 30 s.

**Fix.** A commit waits for its reply unless another node of the primary is responsive, the stream has failed, or its deadline has passed. A stream that is silent for 23 s is still replaced.

**Not changed.** Python's channel closes a silent connection itself, which is [a known issue](../../docs/reference/known-issues.md).

**Tests.** That scenario, which now also pauses the node for 3 s.
