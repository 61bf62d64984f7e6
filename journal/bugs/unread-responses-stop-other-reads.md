# Unread responses stopped everyone's large reads

**Found by** independent testers (models), on access control and on paused clients.

**How it showed.** A `read` token left three responses of 34 MB unread, and another team could not read 10 KB. Six Go clients that were paused with SIGSTOP did the same to reads of 2 MB, without TLS.

**Cause.** A node had one budget for unread responses, and refused every caller above it. A holder was closed only after 10 s per unread MiB.

**Fix.** Shares separate the callers, and closing separates the clients of one caller.

- A caller's large reads wait once the total, with its own bytes counted twice, is 3/2 of the budget. The queue of large reads passes over such a caller's, which may fill only half of it.
- Reads are admitted before their size is known, so a result that would take its caller far beyond the share is replaced by `THROTTLED`, now also on unary gRPC and HTTP.
- While a share is used up, that caller's connections with unread responses are closed if the peer has acknowledged less than 16 KiB in 5 s. The count is the kernel's, because a blocked write shows no progress for seconds on a slow link.

A direct read that fell back to the gateway lost its caller, and now keeps it.

**Cost.** One caller gets 3/4 of the budget, and all together 3/2 of it, [besides a reserve](two-slow-readers-stop-other-reads.md). A paused client delays its caller's large reads by up to 5 s, and later reconnects and resolves its commits. So does one that only reads in bursts more than 5 s apart. A `Batch` stream makes three atomic additions where it made one, per group of responses; its speed was not measured.

**Test.** `TestUnreadResponsesHoldOnlyTheirCallersShare`, `TestPausedClientsDoNotStopTheirCallersOtherClients`, `TestWaitersOfCallerThatIsBehindDelayNoOtherCaller`, and those of `responseBudget`.
