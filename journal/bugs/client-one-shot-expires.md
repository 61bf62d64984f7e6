# A slow one-shot transaction expired in Java and Python, and with a range delete in Go too

**Found by** an independent tester (a model), on the Java and Python clients. Another, on recorded histories, found the range delete.

**Symptom.** 16 MB at 10 Mbit/s ended as expired after four uploads.

**Cause.** Only Go had [the fix](large-one-shot-expires.md), and not for an attempt whose range locks had given it a read point.

**Fix.** After a definite expiry of a slow upload, an attempt whose function has read nothing takes no locks and has no ID. It is sent once.

**Cost.** If the reply to such an attempt is lost, its outcome is unknown.

**Tests.** Scenarios `java-one-shot-expires`, `python-one-shot-expires` and `one-shot-with-range-delete-expires`. Conformance: `TestSlowLink`.
