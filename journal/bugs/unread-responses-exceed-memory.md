# Small responses that clients did not read were outside the memory budget

**Found by** an independent tester (a model), on security and limits.

**Symptom.** 1,500 unread `Batch` streams took a node with a budget of 512 MiB to 1,169 MiB. Unread unary Gets of 15 KiB also exceeded the budget.

**Cause.** Each stream could keep 256 KiB and the results of its requests in flight, whatever the node had in total. A unary call ended once gRPC had queued its response, so neither the limit on calls nor a budget counted it.

**Fix.** A message that gRPC has queued counts for its connection until gRPC frees it. Above a quarter of the budget for responses, a connection beyond its share gets `THROTTLED` in place of results, and is closed if it writes no response for 2 s. While the budget for responses is exhausted, a stream beyond its share is paused and gets `THROTTLED` too. A paused stream lets gRPC buffer 1 MiB of requests, so if these windows exceed half of that budget, it must make progress [within a timeout](slow-reader-loses-commit-outcomes.md). With this fix, the peaks were 421 of 512 MiB and 221 of 256 MiB.

Two things are still bounded only by the limits on calls and connections: the goroutines of an open stream, and the error statuses that gRPC has queued.

**Cost.** Each small response takes a pooled buffer of at least 1,152 bytes and a lock. The effect on throughput was not measured. On an overloaded node, a slow client gets `THROTTLED` sooner.

**Tests.** The scenarios `unread-batch-streams-exceed-memory` and `unread-unary-responses-exceed-memory`, and `TestExhaustedSendBudgetClosesOnlyStalledConnections` in `server`.
