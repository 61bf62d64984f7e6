# A promoted site answered `aborted` to a request that the old primary committed

**Found by** an independent tester (a model), on recorded histories.

**Symptom.** The caller repeated the transaction, and `reconcile apply` applied it again, so one `Add` of 5 gave 10.

**Cause.** An ID of an earlier timeline was resolved on the current one only. Repeatable commits and `Resolve` checked for a forced failover in between, and plain commits did not.

**Fix.** Such an error no longer has `aborted`, so it says only that this call wrote nothing.

**Cost.** None.

**Tests.** `gateway`: `TestIDThatAReplacedPrimaryMayCommitIsNotReportedAsAborted`.
