# Several callers take a node beyond a memory budget of 512 MiB

**Found by** an independent tester (a model), on clients. **Open.**

**How it shows.** Six tokens send large writes, large reads and scans at once. A node with a budget of 512 MiB peaks at 607 to 629 MiB in four runs. With 1 GiB, it peaked at 1,025 MiB.

**Cause.** Not profiled. The bounds on requests and unread responses have minimums, which let the largest messages pass. With those of the workers and the cache, they add up to 627 MiB for that budget.

**Attempt.** With 64 MiB for responses and 17 MiB for requests, about half of each minimum, the peak was 569 MiB in one run. That was not kept: it still exceeds the budget, and a caller's share of requests then holds only one of the largest.
A fix would also have to shrink the gateway's bounds on reads, or take the excess from the deltas, which [has failed before](../memory-reserve.md).

**Test.** `TestBoundsOfSeveralCallersFitSmallMemoryBudget` is the expected failure. It adds up the bounds, and measures no process.
