# `status --endpoints` took 4 s if one endpoint and the other site were silent

**Found by** an independent tester (a model), on the fixes to status and snapshots.

**Symptom.** It answered after 4.1 s instead of 2 s. No release had this bug.

**Cause.** The [round for the other site](endpoints-hide-other-nodes.md) began only after the first round had timed out.

**Fix.** It begins 50 ms after the first reply, and is cancelled if the given endpoints turn out to cover that site.

**Cost.** None.

**Tests.** Scenario `status-takes-four-seconds`.
