# A policy on a prefix with a hash tag reached only one shard's leader

**Found by** an independent tester (a model), from the code, and shown on processes.

**Symptom.** Under `policy set --prefix 'event/{7}/' --ttl 2s`, a row was still there after 70 s. Without the braces it expired in 4 s.

**Cause.** A leader reloads its catalog after a transaction that has a read range and writes a catalog row. The range of such a prefix is on one shard, so the other leaders kept their old catalogs until an election.
Expiry starts from the catalog of shard 0. A `Resolve` that another shard answered first would also have missed the prefix's durability.

**Fix.** A change also has the range of the catalog rows, which is on every shard. Searching every transaction's mutations for a catalog row would have cost all commits.

**Tests.** `TestPolicyOfPrefixWithHashTagReachesAllShards` and `TestChangeOfPrefixWithHashTagHasRangeOnEveryShard`.
