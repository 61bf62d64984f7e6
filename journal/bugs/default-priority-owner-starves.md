# A slow gRPC lock owner without `priority` starves beside others without one

**Open. Found by** an independent tester (a model), on [the fix for owners with a priority](default-priority-starves-lock-owner.md).

**Symptom.** One of five transactions of 300 ms committed in 20 s, beside 16 callers that locked their own rows and added to its row.

**Cause.** Random tokens order such owners, and a refused writer retries with a new one.

**Why it is open.** A commit does not carry its lock priority, so a shard on which it has no lock cannot know its age. If it always yielded there, [crossing owners would livelock](crossing-lock-owners-livelock.md).

**Test.** The scenario `default-priority-owner-starves`, an expected failure.
