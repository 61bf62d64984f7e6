# Lock owners with the default `priority` starve a `GetForUpdate` writer

**Found by** an independent tester (a model), on clients.

**Symptom.** gRPC callers lock their own rows, and add to a shared one without setting `priority`. An `Update` of 100 ms that locks the shared row fails over 100 times in 15 s. With an explicit `priority`, its first attempt commits.

**Cause.** With `HasDefaultPriority`, `findBlockingLock` ignores all locks on single keys, whatever their owner's age.

**Fix.** Such a commit yields to an older owner whose previous attempt has sent an explicit `priority`. That owner's age is fixed, and the default one's rises with each attempt, so they cannot keep refusing each other. It yields to any other older owner if that has the lower token, which is a total order. The `Update` now commits in its second attempt.

**Cost.** These commits get conflicts where they used to pass. A slow owner that sends no `priority` itself has no age to keep, and wins only an attempt in which its random token is the lowest.

**Failed attempt.** A fix that relied on the low bits of a lock's token avoided the livelock of crossing lock owners only for multiples of four. The Go client's tokens are odd.

**Tests.** The scenario `default-priority-starves-lock-owner`, `TestOwnerWithoutPriorityYieldsToRetryWithPriority` and `TestTokensOrderOwnersWithoutPriority`.
