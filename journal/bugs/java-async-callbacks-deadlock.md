# Java futures never completed if their callbacks blocked

**Found by** an independent tester (a model), on the Java and Python clients.

**Symptom.** 2,000 of 2,000 futures outlived their timeout and `close`.

**Cause.** Callbacks ran on the threads that run calls, and nothing ended a queued call.

**Fix.** Futures complete on other threads. A timer and `close` end every call whose commit is not in flight, queued or running.

**Cost.** One more handover between threads per asynchronous call, and one thread per blocked callback.

**Tests.** Scenario `java-async-callbacks-deadlock`. Java: `endsQueuedAndBlockedCallsAtTimeoutOrClose`.
