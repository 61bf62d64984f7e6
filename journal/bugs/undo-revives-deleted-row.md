# `undo` restored a row that had been written and deleted again during the undo, or in a gap of the log

**Found by** an independent reviewer (a model), on the documented guarantees.

**Symptom.** The row came back with its value from before the window, although an application had deleted it since.

**Cause.** An absent row has no version, so the condition of the write could not see such changes. Only the log showed them, and it ends before the write and may have gaps.

**Fix.** The write is now a transaction that reads the row, so a later change is a conflict. Before it commits, the change feed is read up to its read point, from the end of the log or from its first gap after the window. If that history has expired, nothing can show what happened in the gap, so the command stops and names `--ignore-gaps`.

**Cost.** Each batch reads its rows twice. A batch with a deleted row waits for the feed, and after a gap each page reads the feed from that gap. A tester's undo of deleted rows took 22 s instead of 7 s on a loaded machine. Beside 3,000 writes per second to those rows it had not finished after 100 s, so a batch that meets a change is now halved. An undo of 100,000 rows then took 17 s while a writer changed 22,600 of them (one run).

**Tests.** `continuous`: `TestUndoSkipsRowThatIsWrittenAndDeletedAfterTheEndOfTheLog`, `TestUndoRestoresDeletedRowAcrossExpiredGapOnlyOnRequest`. Scenario `undo-revives-deleted-row`.
