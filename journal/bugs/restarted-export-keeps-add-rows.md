# A restarted export replaced the proof that its rows were redundant

**Found by** an independent tester (a model), on the fix for [rows after an `Add`](rows-repeat-exported-commits.md), which was incomplete.

**Symptom.** An old primary exported its full archive, deleted it for space, and was restarted. All 2,058 transactions had complete entries, and 47 counters an incomplete one too.

**Cause.** The second export repeated the commits that the Raft log still had, now after a gap. Its chunks replaced the first export's, which said that no gap preceded them. The earlier test had merged each commit once.

**Fix.** The collector drops a chunk from after a gap if the log has a gap-free copy that is equal otherwise (`reconcile/gapchunks.go`). A chunk with another fork, or over a standby's, still replaces it.

**Cost.** An export with a gap reads each of its transactions' rows in the log once before it writes them.

**Tests.** `reconcile`: `TestRestartedExportKeepsGapFreeChunks`, with two mutants. The tester's script takes two minutes and depends on the time of the checkpoint, so it is no scenario.
It failed 3 of 7 runs before the fix, with 31 to 200 extra entries, and none of 6 after it.
