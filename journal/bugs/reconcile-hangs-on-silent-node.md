# `reconcile` commands waited without a timeout if their node became silent

**Found by** an independent tester (a model), on failovers.

**Symptom.** `reconcile apply --all` neither finished nor failed 90 s after its node was paused.

**Cause.** The calls have no deadline, because their duration depends on the log, and the connection had no keepalive.

**Fix.** Every admin connection pings after 30 s of silence, and fails its calls 20 s later.

**Cost.** None.

**Test.** Scenario `reconcile-on-silent-node`.
