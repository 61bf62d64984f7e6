# An unread `Batch` stream that the node ended kept its large response outside the budget

**Found by** an independent tester (a model), on the fixes for memory limits. The fix for unread responses had caused it.

**Symptom.** 1,800 streams that each left 1 MB unread took a node with a budget of 512 MiB to over 1,700 MiB.

**Cause.** When the call ended, its bytes left the budget and its transfer timeout was stopped. But gRPC queues the trailers behind the message, and keeps that until the client reads it.

**Fix.** The call stays open until gRPC has freed the message, whatever error ends it. So the message counts, and its timeout closes the connection.

**Cost.** Such a call keeps its slot for up to 10 s per started MiB. The client could not have seen the trailers sooner.

**Test.** The scenario `closed-streams-exceed-memory`.

## The responses of closed connections

The scenario still peaked at 508 to 551 MiB, and its live heap grew with each round of closed connections, from 210 to 410 MiB.

**Cause.** gRPC does not free the queued messages of a closed connection. A heap dump showed that its stopped deadline timers, which the runtime removes lazily, kept them reachable.

**Fix.** A large response is in a `responseBuffer`, whose data the call discards once the connection is closed. Eight runs peaked at 433 to 463 MiB. The node's own timers no longer refer to the stream either, which alone did not help.

**Limit.** Small responses still stay until the runtime removes such a timer.
