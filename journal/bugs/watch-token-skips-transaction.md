# `watch --resume` skipped the second of two requests with one ID

**Found by** an independent tester (a model), on clients.

**Symptom.** If such a pair lay beyond the first 128 transactions of a batch, the token of its first line resumed after both. This was a regression from separating those requests in the feed.

**Cause.** `ChangeBatch` kept the fingerprints by index, and `watch` reslices its `Transactions` to encode them in parallel.

**Fix.** Each `Transaction` carries its own, so a consumer may reslice or filter a batch.

**Cost.** 8 bytes per transaction in a batch.

**Tests.** The scenario `watch-token-skips-transaction`.
