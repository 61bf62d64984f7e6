# The Go client of 148423d leaves snapshots open after a short link failure

**Found by** an independent tester (a model), on clients.

**Symptom.** After 6 s without the link, calls with a timeout of 1 s had left 24 of the site's 32 snapshots open, for their TTL.

**Cause.** A new snapshot [waits for the standby](abandoned-snapshots-block-backup.md). That client drops a late response and keeps its stream, so the node cannot tell that the caller has given up.

**Fix.** The client of cf0baf1d releases a snapshot that arrives late. Rebuilding with it is an upgrade step.

**Tried and deleted.** In cf0baf1d, the gateway answered waiting requests with `UNAVAILABLE` after the cut had stalled for 1 s, so that only callers that still waited repeated theirs. Under a steady lag above the caller's timeout, the old client still leaked: it sends the same messages as one that waits.

**Rejected on paper.** Refusing every request after a short wait: a retry needs a new timestamp, so no snapshot would open while the lag exceeds that wait. Evicting pins that were never read or renewed: a correct program may open a snapshot long before it reads, and renews only after a part of the TTL.

**Test.** The scenario `released-client-leaks-snapshots`, with a cut link and with a steady lag. It fails with `RELEASE=148423d`.
