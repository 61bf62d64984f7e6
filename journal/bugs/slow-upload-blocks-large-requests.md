# One slow upload blocked all other requests above 16 KiB, without `THROTTLED`

**Found by** an independent tester (a model), on security.

**Symptom.** A commit of 20 kB got no answer for 30 s.

**Cause.** An upload reserved its declared length, up to the whole budget, and waiters had no timeout.

**Fix.** The budget applies to each caller, and all together get 17 MiB more, which admits the largest transaction beside one slow caller. Waiters get `THROTTLED` after 10 s, and methods of the role `monitor` accept no large request. Clients with the same credentials, or without TLS, can still throttle each other.

**Cost.** Up to 17 MiB of memory.

**Tests.** `server`: `TestOneCallerLeavesResourcesForOthers` and `TestWaitForRequestBudgetTimesOut`.
