# A successful procedure was reported and audited as failed once a later one had replaced it

**Found by** an independent tester (a model), on the fixes to credentials and limits.

**Symptom.** After a pause of its node, a successful `switchover` exited with 1, and its audit record said `failed`.

**Cause.** A node that no longer found the procedure in the site state gave it the state `FAILED`.

**Fix.** The node reads the result from `SiteState.past_procedures`. If that lacks it, the report has `result_unknown`, and the audit result stays empty. The state remains `FAILED` then, because earlier clients take any other final state for a success.

**Cost.** None beyond [that list](switchover-runs-twice.md).

**Tests.** `control`: `TestReplacedProcedureKeepsItsResult`.
