# The Go client of 148423d leaves snapshots open after a short link failure

**Open. Found by** an independent tester (a model), on clients.

**Symptom.** After 6 s without the link, calls with a timeout of 1 s had left 24 of the site's 32 snapshots open, for their TTL.

**Cause.** A new snapshot [waits for the standby](bug-abandoned-snapshots-block-backup.md). That client drops a late response and keeps its stream, so the node cannot tell that the caller has given up.

**Why it is open.** No fix has been tried. A gateway could refuse after a short wait, so that only callers that still retry get a snapshot.

**Test.** The scenario `released-client-leaks-snapshots`, an expected failure.
