# A slow gRPC lock owner without `priority` starves beside others without one

**Found by** an independent tester (a model), on [the fix for owners with a priority](default-priority-starves-lock-owner.md).

**Symptom.** One of five transactions of 300 ms committed in 20 s, beside 16 callers that locked their own rows and added to its row.

**Cause.** A commit did not carry its lock priority, so a shard on which it had no lock could not know its age. Random tokens ordered such owners, and a refused writer retried with a new one.

**Fix.** A locking `Get` puts that priority into its read point, which the commit already returns. It is the default of `priority`. Two owners then have the same order on every shard, so they [cannot both yield](crossing-lock-owners-livelock.md).
Tokens still order callers that return neither value, because nothing identifies their retries.

**Rejected on paper.** Refusing `lock_owner` without `priority` would delete the tie-break, but break programs that work today.

**Test.** The scenario `default-priority-owner-starves`, with its probe unchanged.
