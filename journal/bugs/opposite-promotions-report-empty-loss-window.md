# A promotion trusted a fence that had ended

**Found by** an independent tester (a model), on promotions. 4ec7aff2 has the bug too.

**Symptom.** With a witness, east got `promote --force` just after it had fenced itself for west's promotion, and the link then failed. East acknowledged commits on a new timeline.
West replaced it and reported "no commit is lost" (P7). West also skipped the lease wait, so east answered a stale read and acknowledged a write after west's first commit (P4).

**Cause.** West took east's last summary as current if the record that it replaced was the proposal in that summary. That is enough for the lag limit, which the record states.
But a fenced site proposes a change in order to serve again, so the fence in the same summary had ended.

**The same mistake elsewhere.** East's proposal could be the withdrawal of a handover. West's own claim clears the withdrawal from the record, so west then trusted the offer again, with the same two results.
That needed only one `promote --force` after a switchover whose link had failed. An automatic failover computes its window and its wait with the same code.

**Fix.** `mayRemoteFenceHaveEnded` decides for the loss window, the lease wait and the handover. A fence does not count if the replaced record is later than the summary's decided record,
or is that record and holds an unused claim or the withdrawal of the offer. No format has changed.

**Cost.** In those cases the promotion waits for a witness lease, and its window ends at the lag limit, or has no end if the replaced record lifts the limit.

**Tests.** `TestPromotionTrustsNoFenceThatAClaimHasEnded` and `TestPromotionTrustsNoWithdrawnHandover` in the simulator, and `TestFenceCountsOnlyIfTheReplacedRecordKeepsIt`, with three mutants.
The tester's two scripts race a window, so they are not scenarios. Each passed 4 of 4 runs with the fix.
