# One oversized `ADD_NODES` request blocked the control group's log

**Found by** an independent tester (a model), on security.

**Symptom.** Every later procedure hung, and the leader logged "dropping an oversized frame".

**Cause.** Nothing bounded the request's strings, so the leader appended a record that it could not send.

**Fix.** A `RunProcedure` request above 128 KiB fails before it reaches the control agent.

**Cost.** None.

**Tests.** `server`: `TestOversizedProcedureRequestFails`.
