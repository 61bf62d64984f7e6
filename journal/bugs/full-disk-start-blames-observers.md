# `status` blamed the observers for a start on a full disk

**Found by** an independent tester (a model), on real processes.

**Symptom.** It called running observers silent, and advised the override, which could not help.

**Cause.** The node could not sync its start count, so it had asked nobody to register it. An observer whose own disk was stalled counted as silent too.

**Fix.** A waiting node reports the disks that it awaits apart from the silent observers, and `status` has the finding `start_awaits_disk`. It no longer advises starting a node that waits.

**Tests.** The scenario `full-disk-start-blames-observers`. `observer`: `TestStartNamesStalledDisk`. `health`: `TestStartThatAwaitsDiskAdvisesNoOverride`.
