# An unread `Batch` stream that the node ended kept its large response outside the budget

**Found by** an independent tester (a model), on the fixes for memory limits. The fix for unread responses had caused it.

**Symptom.** 1,800 streams that each left 1 MB unread took a node with a budget of 512 MiB to over 1,700 MiB.

**Cause.** When the call ended, its bytes left the budget and its transfer timeout was stopped. But gRPC queues the trailers behind the message, and keeps that until the client reads it.

**Fix.** The call stays open until gRPC has freed the message, whatever error ends it. So the message counts, and its timeout closes the connection.

**Cost.** Such a call keeps its slot for up to 10 s per started MiB. The client could not have seen the trailers sooner.

**Test.** The scenario `closed-streams-exceed-memory`.
