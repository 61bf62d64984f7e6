# Slow Java callbacks take one thread each

**Found by** an independent tester (a model), on the clients.

**Symptom.** 3,000 asynchronous calls with a callback that held a shared lock for 2 ms reached 2,463 threads. No call was lost or answered wrongly.

**Cause.** `OperationFuture` completes each future on a cached thread pool, since [blocked callbacks kept futures from completing](java-async-callbacks-deadlock.md).

**Not changed.** `CompletableFuture` runs a future's callbacks on the thread that completes it, and has no way to complete it without them. Three bounds were rejected on paper:

- With a pool of N threads, N blocked callbacks keep every further future from its result, its timeout and `close`. That is the earlier bug.
- A pool that grows only when its queue stands still delays a timeout by the growth interval for each blocked callback before it. It has no bound either.
- Overriding each method that attaches a callback misses `allOf`, `anyOf`, `thenCompose` and `thenCombine` on other futures. It also only moves the queue, so callbacks that wait for each other would still deadlock.

The Java client's README states the behaviour, and how a program bounds the threads with an executor of its own.

**Tests.** `endsQueuedAndBlockedCallsAtTimeoutOrClose` and the scenario `java-async-callbacks-deadlock` hold the promise that a bound would break.
