# `watch --standby --snapshot` failed beside a dead standby node

**Found by** an independent tester (a model), on suspected bugs.

**Symptom.** It printed nothing, and failed after 51 s.

**Cause.** The snapshot was opened only on the standby.

**Fix.** After 10 s, the command asks the primary.

**Tests.** Scenario `watch-snapshot-lacks-fallback`.
