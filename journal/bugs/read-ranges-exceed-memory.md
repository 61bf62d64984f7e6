# The copies of read ranges for all shards were outside every budget

**Found by** an independent tester (a model), on security and limits.

**Symptom.** One commit of 8 MB took every primary node to two or three times its budget.

**Cause.** A range without a hash tag is copied into the prepare of every shard. Only the number of copies had a limit, and admission counted each range once.

**Fix.** The additional copies, with 96 bytes of overhead each, may take 16 MiB. They count for admission and for the window of large writes, and their prepares are retransmitted like other large ones. `Resolve` has no such limit, so it still covers a commit that an earlier release has accepted. Merging ranges instead would cause false conflicts, which could starve the transaction.

**Cost.** A larger commit gets `LIMIT_EXCEEDED`. On 64 shards that is one with over about 2,000 ranges without a hash tag.

**Tests.** The scenario `read-ranges-exceed-memory`, and `TestInvalidRequestsAreRefusedWithoutMessages` in `gateway`.
