# An interrupted `standby suspend` took effect when the majority returned

**Found by** an independent tester (a model), on the status page, in a browser.

**Symptom.** After `local kill 1 3` the command printed nothing. It was interrupted, and the limit was lifted as soon as the nodes had restarted.

**Cause.** The node kept offering the request to any leader for 5 s after its caller had gone.

**Fix.** The end of the call stops the repeats. The command says what it waits for. A request that a leader has logged before it noticed the failure can still take effect, as the error says. A further check for a live majority in the leader proved redundant, because a replica stops leading without one.

**Cost.** None.

**Tests.** `control`: `TestCanceledProcedureDoesNotStartWhenMajorityReturns`. The scenario `interrupted-suspend-takes-effect`.
