# Abandoned locks that had been renewed in another order stopped all commits for over 20 s

**Found by** an independent tester (a model), on security.

**Symptom.** Two `Get`s of 100,000 keys per shard, in opposite orders, were enough.

**Cause.** Each expiry searched the owner's list of keys.

**Fix.** A lock knows its index in that list, and the last key takes its index.

**Cost.** One integer per lock.

**Tests.** `locks`: `TestExpiryTakesLinearTimeInAnyRenewalOrder`.
