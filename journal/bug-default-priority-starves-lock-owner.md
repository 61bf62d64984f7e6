# Lock owners with the default `priority` starve a `GetForUpdate` writer

**Open. Found by** an independent tester (a model), on clients.

**Symptom.** gRPC callers lock their own rows, and add to a shared one without setting `priority`. An `Update` of 100 ms that locks the shared row fails over 100 times in 15 s. With an explicit `priority`, its first attempt commits.

**Cause.** With `HasDefaultPriority`, `findBlockingLock` ignores all locks on single keys, whatever their owner's age.

**Failed attempt.** A fix that relied on the low bits of a lock's token avoided the livelock of crossing lock owners only for multiples of four. The Go client's tokens are odd.

**Test.** The scenario `default-priority-starves-lock-owner`, an expected failure.
