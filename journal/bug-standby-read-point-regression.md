# `WaitForStandby` could return an older read point than the client had already seen.

- **Found by** an independent tester (a model), from reading the code. A scripted node reproduced it: timestamp 100 after 900.
- **Cause:** a request names one minimum. For a commit of an earlier timeline that is the commit, so the client's newest standby read point was left out.
- **Fix:** once the standby has confirmed such a commit, a second request names that read point.
- **Cost:** one more round trip for a commit of an earlier timeline.
- **Test:** `TestWaitForCommitOfEarlierTimelineIsMonotonic` in `client`.
