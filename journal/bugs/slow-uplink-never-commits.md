# The Go client could never write a large value over a slow or distant link

**Found by** an independent tester (a model), on the clients.

**Symptom.** A value of 300 kB at 2 Mbit/s, or of 220 kB to 1 MB on a new connection with a round trip of 120 ms, ended in `ErrOutcomeUnknown`. The client closed each healthy connection after 550 ms.

**Cause.** The liveness probe queues behind the request, and the node sent nothing until it had 256 KiB. The client assumed 2 MiB/s.

**Fix.** The node reads a message in pieces of 16 KiB, and while one is incomplete it reports progress at most every 50 ms. That ends the silence for released clients too. The timeout of a call now counts from the last such report.

**Cost.** Up to 20 empty responses per second on a stream with a slow upload.

**Tests.** Scenarios `slow-uplink-never-commits` and `distant-client-cannot-put`.
