# A stalled `apply --all` continued on a later timeline

**Found by** an independent tester (a model), on reconciliation.

**Symptom.** The command blocked on its output while a failover lost its credit. It then applied the debit that had required that credit.

**Cause.** `checked_up_to` named no timeline, and each commit took the current one.

**Fix.** Every request names the timeline on which the command began. The node fails it on any other, and checks the read point of each of its own calls. A last, empty request covers the pages that needed none.

**Cost.** A switchover ends the command too. It can be repeated.

**Test.** `reconcile`: `TestSettlementHoldsForOneTimeline`.
