# A resumed `import` reported all rows as imported, although those of the interrupted run had been deleted

**Found by** an independent tester (a model), on operators' tools.

**Symptom.** Exit code 0 and `imported 100000 rows`, with 65,546 rows in the database.

**Cause.** A resumed run skipped the rows behind each cursor after comparing only the input's hash.

**Fix.** For each skipped batch it commits the rows' values as conditions, and writes the batch if one fails. Reading and writing only the differing rows was rejected: a key that occurs twice in a batch would have kept its earlier line.
A restore cannot check its rows, because it replays `Add`s, so the other jobs refuse to start while one is unfinished.

**Cost.** A resumed import sends all of its input to the nodes again, though it writes only the changed batches.

**Withdrawn.** That fix [reverted the applications' later writes](resumed-job-reverts-later-writes.md). The command now says how many rows it has skipped.
