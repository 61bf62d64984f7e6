# A range delete within its limits timed out through a follower

**Found by** an independent tester (a model), on the core.

**Symptom.** 100,000 rows of 4 KiB failed in every attempt with nodes 3 ms apart.

**Cause.** A page of keys counted up to 4 KiB of each value, so it took 782 round trips.

**Fix.** It counts the keys' lengths. That delete now takes about a second.

**Tests.** Scenario `range-delete-times-out`.
