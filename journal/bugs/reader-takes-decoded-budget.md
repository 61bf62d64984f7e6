# One reader's unread responses made a node refuse all other requests above 16 KiB

**Found by** an independent tester (a model), on the fixes to credentials and limits.

**Symptom.** After three `Get`s of 100,000 keys per node, an administrator's `Put` of 20 kB got `THROTTLED` for 20 s.

**Cause.** The memory for decoded list elements had no share per caller.

**Fix.** The previous bound applies to each caller, and all together get 17 MiB more, as for encoded bytes. Two callers together can still fill either budget.

**Cost.** Up to 17 MiB of memory.

**Tests.** `server`: `TestUnreadResponsesLeaveDecodingMemoryForOthers`.
