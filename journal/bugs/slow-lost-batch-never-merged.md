# After one connection reset, a large lost transaction never reached the reconciliation log

**Found by** an independent tester (a model), on failovers.

**Symptom.** A batch of 12 MB took 6 s to cross the link. After a reset, its copies saturated the link, and no entry appeared in 200 s.

**Cause.** Of the fetches that had timed out, the collector accepted only the first one's result. Once that was lost, every result was late and discarded, and the timeout never grew.

**Fix.** The repetitions of a fetch have consecutive request IDs, and the batches of any of them are accepted. A late result also raises the timeout.

**Cost.** None.

**Test.** `reconcile`: `TestSlowBatchIsMergedAlthoughItsFirstCopyIsLost`.
