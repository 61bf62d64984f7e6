# The Go client of 148423d leaves snapshots open after a short link failure

**Found by** an independent tester (a model), on clients.

**Symptom.** After 6 s without the link, calls with a timeout of 1 s had left 24 of the site's 32 snapshots open, for their TTL.

**Cause.** A new snapshot [waits for the standby](abandoned-snapshots-block-backup.md). That client drops a late response and keeps its stream, so the node cannot tell that the caller has given up.

**Fix.** When the cut advances, or the lag limit is lifted, after a stall of 1 s, the gateway answers the waiting requests with `UNAVAILABLE`. Only callers that still wait repeat theirs. It does so at most once in 5 s, so a snapshot still opens if the cut stalls repeatedly.

**Rejected on paper.** Refusing every request after a short wait. A retry needs a new timestamp, so no snapshot would open while the lag exceeds that wait.

**Cost.** One retry after such a stall.

**Open.** If the cut advances steadily, with a lag above the caller's timeout, that client still leaks. It sends the same messages as one that waits, and its retry does not name the earlier request.

**Tests.** The scenario `released-client-leaks-snapshots` and `TestSnapshotIsRefusedOnceAfterStalledCut`. `TestTimedOutSnapshotIsNotPinnedUnderSteadyLag` is an expected failure.
