# `WaitForStandby` could return an older read point than the client had already seen.

- **Found by** an independent tester (a model), from reading the code. A scripted node reproduced it: timestamp 100 after 900.
- **Cause:** a request names one minimum and its timeline. A node on a later timeline therefore gets no minimum for that. This happens for a commit of an earlier timeline,
  and for every standby read while the client's routes still have the earlier one. The client then also forgot the read point that it got.
- **Failed attempt:** a second request in `WaitForStandby` covered only the first case.
- **Fix:** the client keeps the highest read point of the last four timelines, compares each response with it, and repeats a read that is below.
- **Cost:** at most one more round trip, directly after a change of the timeline.
- **Tests:** `TestWaitForCommitOfEarlierTimelineIsMonotonic` and `TestStandbyReadsAreMonotonicOnTimelineThatRoutesLack` in `client`.
