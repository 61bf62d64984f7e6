# A second detachment accepted writes with one replica

**Found by** a tester, who followed the runbook: a read-only `site detach`, and then a writable one.

**Symptom.** The second deployment acknowledged commits with one replica, without `--allow-fewer-replicas`.

**Cause.** A read-only deployment does not grow, so it did not store the replica count that its data had. The second plan started from its count of 1.

**Fix.** It stores that count, and still does not grow.

**Test.** The scenario `second-detach-drops-replica-count`.
