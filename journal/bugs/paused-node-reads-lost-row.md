# A paused node of a replaced primary answers at an earlier read point

This bug is open.

**Found by** an independent tester (a model), on fixes to the links.

**Symptom.** A shard's leader was paused during a forced promotion over a working link. After the new primary's first commit, it got a `Get` with an earlier read point that was not pinned. It resumed, and returned a row that the promotion had lost. `Begin` with such a read point succeeds too.

**Cause.** A promotion does not wait for the lease of a drained fence. A call at a known epoch needs no fetch, which would show the fence, and a deposed leader reads below its closed timestamp without a majority.

**Possible fixes.** Neither has been tried.

- The promotion skips the lease wait only if every node of the old primary has confirmed the fence. One dead node then delays the new primary's writes by a lease. The fence needs a new field, and nodes must confirm sooner than their next heartbeat.
- Every call at a read point that is not pinned fetches an epoch. That adds a round trip to each later read of a transaction.

**Test.** `TestNodeThatMissedFenceRefusesEarlierReadPoint` in `sim`, as an expected failure.
