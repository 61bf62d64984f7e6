# A node died of SIGPIPE once its log reader had gone, and the unit did not restart it

**Found by** an independent tester (a model), on reports.

**Symptom.** The node ended with status 141 at its next log record, which a peer's restart caused.

**Cause.** Go raises SIGPIPE for a failed write to stderr, even if the process has inherited that signal as ignored.

**Fix.** `start` and the continuous backup ignore the signal.

**Cost.** Records are lost while there is no reader.

**Tests.** Scenario `closed-log-pipe-kills-node`.
