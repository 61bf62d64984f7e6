# A second forced failover made a dismissed entry pending again, and `apply --all` applied it

**Found by** two independent testers (models), on failovers and on recorded histories.

**Symptom.** `reconcile dismiss` succeeded just after the link had failed. After the next promotion and rejoin, the entry was pending, with no trace of the dismissal.

**Cause.** The command did not wait for the standby, and the collector dropped all of the log's own lost transactions. That is right only for applies, whose writes are lost with them.

**Fix.** `SettleLostTransactions` with `DISMISSED`, and the last page of a purge, wait up to 15 s for the confirmed cut, and otherwise fail. A repeated request waits too, even
if it changes nothing. The collector merges lost dismissals, from commits and from rows, unless the entry has a mark already.

**Cost.** One round trip to the standby per request. While the lag limit is lifted nothing waits, so such a dismissal returns only when its site has rejoined.

**Tests.** `sim`: `TestUnconfirmedDismissalSurvivesItsLoss`. `reconcile`: `TestLostDismissalIsMergedAndLostApplyIsNot`.
