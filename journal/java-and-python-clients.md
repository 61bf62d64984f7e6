# The Java and Python clients

A team that used gRPC directly wrote 60 to 120 lines of retry and outcome logic, and still had no scans, locks, discovery or feed.
Both clients keep the Go client's contract: every error except the unknown outcome means that nothing was written.
This entry describes the code. No alternative was built, and neither client's rate has an entry here.

| Question | Choice | Reason and cost |
|---|---|---|
| Port the Go client's fast paths? | No | Counting votes and confirming terms are safety rules, and each copy could break them. A thin client pays round trips inside the site. |
| Java's transport | One `Batch` stream per node, whose writer thread combines requests | Concurrent calls share messages. |
| Python's transport | One unary call per request, to a random node | It needs no thread per stream, but nothing is batched. |
| Java's `CompletableFuture` calls | The blocking calls on up to 256 threads | The retry logic exists once. |
| Cancelling a future during its commit | Refused | A cancelled future would deny a write that may happen. |
| Ctrl-C during a commit in Python | An error that is both `KeyboardInterrupt` and `OutcomeUnknownError` | Handlers of either kind see it. |
| A fork in Python | `ClosedError` in the child | The client's threads and channels do not survive it. |
| Tests | One [conformance suite](../internal/testing/conformance/README.md) for all three clients | The contract is written once. |

## A pin that leaked

Only the response to `PinSnapshot` names the new pin. A node releases it if the call has ended, which covers Python's unary calls.
Java's stream outlives the call, so an interrupted or timed-out `openSnapshot` left a pin for its TTL. The client now releases the pin when the late response arrives.
