# A client that disconnected during a large commit leaked the node's request memory

**Found by** an independent tester (a model), on the clients.

**Symptom.** After 26 to 40 kills of an application, a node accepted no large request until its restart. 148423d has this bug too.

**Cause.** A large request's reservation ends with its response. If the stream ended before the request was submitted, there was none.

**Fix.** A group of requests that is dropped releases its reservations.

**Cost.** None.

**Tests.** Scenario `disconnect-leaks-request-budget`.
