# A diverged replica is deleted with acknowledged commits that it has synced but not applied

**Open.** **Found by** an independent tester (a model), on the fixes for rolled-back majorities.

**Symptom.** Two replicas crash under load, one is reverted in place, and the other returns later. Its last 1 to 4 acknowledged commits of about 1,200 are neither live nor exported, in 5 of 6 runs.

**Cause,** from reading. `divergedExport.openSources` reads only the applied state. The entries above the stored commit index are not applied after a restart, and need an export with an unknown outcome.

**Fix.** None has been tried yet.

**Test.** Scenario `unapplied-tail-not-exported`, an expected failure.
