# `policy set` reported a plain error for a change that was in effect

**Found by** an independent tester (a model), on expiry.

**Symptom.** Just after the standby had died, `policy set --ttl` printed only that the standby had not answered. The TTL had committed.

**Cause.** Only the error's code said that the outcome was unknown. The command line and the audit log show its message.

**Fix.** The server's message says that the change may be in effect, and names `policy list`.

**Test.** Scenario `policy-error-hides-change`.
