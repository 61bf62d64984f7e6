# `reconcile apply` could never apply a lost transaction above about half of the size limit

**Found by** an independent tester (a model), on failovers. The manual admitted it only for an entry at the limit.

**Symptom.** An entry of 40,000 keys and 7.9 MB failed with `the request has 17840155 bytes of keys and values`.

**Cause.** An apply adds conditions, receipts and a mark, and the gateway applied the clients' limits to the sum.

**Fix.** Internal commits are exempt. They are bounded by the entry: by calculation, 100,000 keys and 16 MiB give a prepare of at most 60 MB, and a message may have 64 MiB.

**Cost.** Such an apply briefly needs several times the memory of the original transaction.

**Tests.** `reconcile`: `TestEntryAtTheSizeLimitIsApplied`. Scenario `largest-entry-is-applied`.
