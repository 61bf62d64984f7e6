# A Python update that conflicted until its timeout raised `UnavailableError`

**Found by** an independent tester (a model), on the Java and Python clients.

**Symptom.** The guide promises `ConflictError`.

**Cause.** The last attempt failed for lack of time, and its error replaced the earlier ones.

**Fix.** As in Java, the previous error is raised if the timeout has ended.

**Tests.** Python: `test_timeout_after_conflict_is_conflict`.
