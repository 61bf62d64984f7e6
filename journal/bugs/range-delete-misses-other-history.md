# A lost range delete did not cover an insert that only the standby had

**Found by** an independent tester (a model), on the order of entries.

**Symptom.** After a restore and a failover, `apply --all --include-inserts` left rows live under a prefix that a later lost commit deletes.

**Cause.** [The first fix](lost-range-delete-forgets-range.md) assumed that a range delete has seen every entry of its own stripe of timestamps. A primary that continues from restored disks keeps its stripe.

**Fix.** A range delete also covers the entries of another history of its stripe. For an entry that only the standby had, the search starts at its fork.

**Cost.** A request with such an entry scans the entries of its timeline once more.

**Tests.** Scenario `range-delete-misses-other-history`.
