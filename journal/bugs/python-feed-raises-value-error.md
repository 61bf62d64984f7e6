# A Python feed raised `ValueError` after a switchover

**Found by** an independent tester (a model), on the Java and Python clients.

**Symptom.** A busy consumer's iteration ended with an error that is no `PlimsollError`.

**Cause.** A cancelled call kept the trailer of another status, which `rpc_status.from_call` refuses. The same error could end a node's monitor thread.

**Fix.** Such a trailer counts as no reply. A monitor records any exception as its node's failure, and goes on.

**Tests.** Scenario `python-feed-raises-value-error`. Python: `test_monitor_survives_unexpected_error`.
