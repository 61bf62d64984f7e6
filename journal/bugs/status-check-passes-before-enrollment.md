# `status --check` passed on the report of a witness process that had ended

**Found by** an independent tester (a model), from a lead.

**Symptom.** After a quick restart of the witness, the check passed before the enrollment. Stopping the standby then stopped the primary.

**Cause.** A node kept the last report for 3 s, also after its connection had closed.

**Fix.** A report counts only if its probe was sent after the last loss of the connection. A host that loses power closes nothing, so its report can still last those 3 s.

**Tests.** The scenario `status-check-passes-before-enrollment`. `sim`: `TestStatusReportsNoVoteOfEndedWitness`.
