# A small gRPC message had no arrival timeout

**Found by** an independent tester (a model), on the fixes to credentials and limits.

**Symptom.** A `Get` that had sent 3 of its 1,000 bytes was still open after 40 s.

**Cause.** Only messages that need a reservation started the timer.

**Fix.** Every message starts it once its length has arrived. A call that has begun no message is still bounded only by its caller's share of calls.

**Cost.** One timer per message or batch, which was not measured.

**Tests.** The scenario `small-request-no-timeout`.
