# Refused `Admin` calls left no audit record

**Found by** a reviewer (a model), who read the documents and the code.

**Symptom.** An attempt with a revoked token or a lower role was invisible.

**Cause.** Authentication came before the handlers that write the records.

**Fix.** A refusal is recorded under the caller's role, or `none`. Anyone can cause one, so each role has a rate limit, beyond which refusals are counted.

**Cost.** At most one sync per second and role, after a burst of 100.

**Tests.** `server`: `TestRefusedAdminCallsAreRecorded`.
