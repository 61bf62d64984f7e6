# One owner's overlapping range locks stopped other callers' commits for 10 s

**Found by** an independent tester (a model), on the fixes to credentials and limits.

**Symptom.** An owner locked 3,200 overlapping ranges, and committed 100,000 keys within them.

**Cause.** The search for another owner's lock visited each of the owner's own ranges, for every key and every new range.

**Fix.** Each subtree of the interval tree records whether it has a single owner, and the search skips those of the requester. The longest gap between commits in the reproduction fell to 137 ms.

**Cost.** 16 bytes per interval.

**Tests.** `locks`: `TestSearchSkipsOwnOverlappingRangesAtOnce` and `TestIntervalTreeAgreesWithLinearSearch`.
