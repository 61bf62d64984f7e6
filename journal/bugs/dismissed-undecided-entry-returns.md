# A dismissed or applied transaction got a second entry after `node recover`, and `apply --all` wrote it

**Found by** an independent tester (a model), on operator tools.

**Symptom.** An operator dismissed entries with an unknown outcome while the standby was unreachable. The standby then exported the same commits as new pending entries. An applied entry that consisted of votes could likewise apply twice.

**Cause.** An undecided part is filed above the fork, and a decided copy under its commit timestamp. They had different marks, and only pending entries were joined.

**Fix.** Settling an undecided entry also writes a mark for its request, under timestamp zero (version 3). Every settlement requires that mark to be absent. `Summarize` copies it to later entries, and joins them. An undecided entry that has a decided copy is not applied.

**Cost.** Each settlement has one more condition, usually on another shard. A copy that arrives after a purge is listed as settled, and needs another purge.

**Tests.** `TestSettlementOfUndecidedEntryCoversLaterCopy` and `TestEntriesThatAreNotJoinedApplyOnce` in `reconcile`.

**Since then.** [No fork lies below a confirmed cut](../confirmed-cut.md), so `node recover` refuses while the link is cut, and the scenario is deleted.
