# One `Get` that locked keys in the form of range locks stopped all writes of the site

**Found by** an independent tester (a model), on security.

**Symptom.** 100,000 such keys kept the leaders' workers busy for over 40 s.

**Cause.** The gateway passed the reserved names on as keys, beyond the limit of 16 ranges, and the leader scanned all locks of the owner for each.

**Fix.** The gateway refuses them, and the leader finds an owner's range in a map.

**Cost.** One map entry per range lock.

**Tests.** `gateway`: `TestInvalidRequestsAreRefusedWithoutMessages`.
