# A small range delete was paced like a large commit

**Found by** an independent tester (a model), on the new limits of callers. No release has it.

**How it showed.** After one commit of 15 MiB beside a second caller, the delete of an empty range got `THROTTLED`. The retry of a large one waited off the debt of its conflict while it held its range lock.

**Cause.** The pacer took every range delete before its size was known, and kept the charge after a conflict.

**Fix.** A range delete reaches the pacer once its listed keys make it large. A conflict returns the quota, once per success.

**Test.** `TestRangeDeletesArePacedByTheirKeys`.
