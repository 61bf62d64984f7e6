# A large `Put` that waited for request memory blocked its whole connection

**Found by** an independent tester (a model), on the clients.

**Symptom.** While one slow upload held the caller's share, small reads on the same connection timed out, and the `Put` ended in `ErrOutcomeUnknown` although two nodes were idle.

**Cause.** The stream's only receiver waited up to 10 s for the memory. The client took that silence for a dead node, and returned to the same one.

**Fix.** The receiver reports progress while it waits, and refuses the message once no large request has finished for 250 ms. The Go client sends a refused large commit to another node.

**Cost.** A refused request is uploaded again. While the memory does drain, small requests still wait behind a large one of their connection.

**Tests.** Scenario `waiting-put-blocks-connection`.
