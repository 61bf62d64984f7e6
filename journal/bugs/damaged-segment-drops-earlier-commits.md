# Deleting one damaged archive segment gave up all earlier segments

**Found** by an independent tester (a model), on the commit archive and the wait for replicas.

**Symptom.** With 1 of 65 segments deleted as the node advises, only 10 of 130 lost transactions had a whole entry.

**Cause.** The archive's reader started after the last missing segment. A row diff took a missing segment for one that its source no longer needed, and copied no earlier one.

**Fix.** Both skip only the missing segments. A copy keeps an inner gap in its list, so that its export fills the gap from the log, or adds rows.

**Cost.** A row diff asks once for each segment that its source has deleted meanwhile.

**Tests.** Scenario `damaged-segment-drops-earlier-commits`. `storage`: `TestDeletedSegmentLosesOnlyItsOwnCommits`.
