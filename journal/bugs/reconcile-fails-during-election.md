# `reconcile` failed while the control group had no leader for a second

**Status.** Fixed. **Found by** one failure of `TestReleaseDataOpensAndItsCommandsWork` in CI. Twelve further runs under load passed.

**Symptom.** `reconcile export` ended with `node 4 cannot reach a majority of the control group`, although no node was down.

**Cause.** A gateway refuses requests once its epoch fetch has been unanswered for 1 s, so that clients move on. The client library
then repeats the request. The reconciliation log calls its own node's gateway, and repeated nothing, so one stall ended the command.
The logs of the CI run were not kept, so what stalled there is unknown.

**Fix.** The node repeats the log's unavailable reads for up to 5 s. Commits are not repeated.
With two of three nodes paused for 4 s, 3 of 3 exports failed before with that message, and 3 of 3 succeed.

**Not changed.** Released nodes do not repeat, so the release test repeats the export that it reads from them.

**Test.** `TestOnlyUnavailableReadsAreRepeated`.
