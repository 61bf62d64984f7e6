# With TLS, one application got only 6 of the 8 feeds per node that the previous release served

**Found by** an independent tester (a model), on the fixes to credentials and limits.

**Symptom.** Of 24 partitioned consumers on 3 nodes, 6 got no feed.

**Cause.** The callers' shares were taken from an unchanged limit.

**Fix.** A node divides the same memory among half as many feeds again, 12 to 96. Callers of any role, alone or together, get at least the previous limit.

**Cost.** A feed's read-ahead is a third smaller. The effect on its throughput was not measured.

**Tests.** `server`: `TestOneCallerGetsEightFeedsAndTheAdministratorTwoMore`.
