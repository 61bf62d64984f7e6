# A refused large message ended a `Batch` stream with `THROTTLED`, although its unanswered commits took effect

**Found by** an independent tester (a model), on the clients.

**Symptom.** An `Add` that preceded a `Put` of 2 MiB got no response and committed. The stream's status said that nothing was written.

**Cause.** The error of the memory reservation became the stream's status, with its `Error` detail. So did those of an oversized or undecodable message.

**Fix.** No status of a `Batch` stream has that detail. A message that gets no memory no longer ends the stream: the node reads it in pieces, serves its small requests and answers the large ones with `THROTTLED`.

**Cost.** None.

**Tests.** Scenario `batch-status-denies-commits`.
