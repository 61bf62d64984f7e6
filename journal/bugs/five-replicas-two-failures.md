# With five replicas, two dead nodes stopped the whole primary site

**Found by** an independent tester (a model), on operations.

**Symptom.** Every request failed with `cannot reach a majority of the control group`, for three of the ten pairs of nodes.

**Cause.** The control group had three replicas, whatever the site's replica count.

**Fix.** A membership change gives it as many as tolerate the shards' number of failures: 5 for 5 or 6 replicas, and 7 for 7. The initial state still has three, because all releases
must derive the same one. The control leader grows a group that is too small, in a new site and after an upgrade.

**Cost.** An epoch fetch in such a site sends 5 or 7 requests instead of 3, and waits for 3 or 4 answers.

**Tests.** `TestFiveReplicasSurviveTwoFailures` in the simulator, and `TestControlGroupGrowsToTheReplicaCount`.
