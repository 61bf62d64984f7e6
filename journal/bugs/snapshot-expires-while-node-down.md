# One dead node ended a live client's snapshot if its TTL was under 17 s

**Found by** an independent tester (a model), on clients.

**Symptom.** With a TTL of 15 s and a standby node down for 20 s, the pins on the healthy nodes expired.

**Cause.** A renewal waited 17 s for the missing shard, and the client sent no other meanwhile.

**Fix.** The gateway fails a renewal with `UNAVAILABLE` after a quarter of its TTL, and each retry renews the healthy replicas. Overlapping renewals in the Go client would have left HTTP and gRPC callers affected.

**Cost.** None.

**Tests.** `gateway`: `TestUnansweredRenewalFailsWithinItsTTL`.
