# A response to a stream that was reset during the send stayed in the send budget

**Found by** an independent tester (a model), by reading the code. It was not reproduced on processes.

**Cause.** gRPC drops a message without freeing it if the stream's cleanup is queued first. Its bytes then counted until the connection closed, and enough of them would have throttled that connection's reads.

**Fix.** gRPC cancels the stream's context before it queues the cleanup. So a message leaves the budget at once if that context has ended when the send returns.

**Cost.** One atomic operation and one check of the context per small message.

**Test.** `TestMessageOfResetStreamLeavesSendBudget` in `server`.
