# Concurrent reads exhausted a low file limit and stopped every node

**Found by** an independent tester (a model), on storage.

**Symptom.** With a limit of 1,024 and about 700 tables, 200 readers stopped a node with `too many open files`.

**Cause.** Only the descriptors that stay open were counted. Each read of another table opened one more, and held it while it was queued.

**Fix.** An eighth of the descriptors, at most 64, is for such reads. Each waits for one, and closes it before its caller waits for anything else, so reads of many tables cannot deadlock.

**Cost.** Reads of tables beyond the limit are no longer batched, and at most 64 run at a time.

**Tests.** `diskread`: `TestConcurrentReadsStayWithinTheFileLimit`.
