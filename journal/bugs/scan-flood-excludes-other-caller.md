# One caller's scans excluded another caller's scans and range deletes

**Found by** an independent tester (a model), on clients.

**How it showed.** One token ran 4,000 concurrent scans of small rows that lay beside values of 1 MiB. Another token's scan failed after 30 s of retries, while its `Get`s and `Put`s succeeded.

**Cause.** A caller's share of scans existed only in the gateway, and counted bytes. Each worker had one FIFO for all callers, which refused any scan once it was full.
Its wait exceeded the gateway's timeout, and it still ran the scans whose calls had timed out.

**Fix.** A scan or pinned read carries a hash of its caller's name, as a lock request does. A worker resumes the callers' waiting reads round-robin, bounds them per caller,
and refuses those that have waited for the gateway's timeout. In the tester's script, all of the second caller's scans then succeeded, with medians of 321 and 700 ms in two runs on a busy machine.

**Cost.** Such a read has 10 more bytes with TLS, and several callers can queue up to twice as many. A node of an earlier release neither sends nor uses the hash, so it keeps the fault during an upgrade.

**Test.** `TestScanFloodDelaysOtherCallerByOneScan`, `TestWaitingScanIsRefusedAfterItsCallHasTimedOut` and `TestQueuedReadsIdentifyTheirCaller`.
