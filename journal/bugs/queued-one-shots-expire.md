# Many small one-shots expired on a slow link in Java and Python

**Found by** an independent tester (a model), on the fixes to the clients and feeds.

**Symptom.** 10 to 31 of 60 concurrent commits of 100 kB failed at 1 Mbit/s.

**Cause.** Their IDs expired behind the others, and [only a request of 128 KiB](client-one-shot-expires.md) could omit its ID.

**Fix.** A request of any size omits it after its second late expiry.

**Tests.** Scenario `queued-one-shots-expire`, in Java.
