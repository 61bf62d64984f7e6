# If a site had abandoned two timelines, the entries of the first named the second

**Found by** an independent tester (a model), on the fixes to reconciliation.

**Symptom.** The entry's `timeline` differed from the one that had acknowledged the commit.

**Cause.** A shard labels lost commits with its last timeline, and the primary's history has neither of the two.

**Fix.** A site that rejoins keeps the timelines that it leaves, and reports them with its lost batches. The collector finds each commit's timeline by their forks.

**Cost.** One field each in the site's state and in a lost source, empty unless a site has abandoned several timelines at once. Entries that exist keep their label.

**Tests.** `reconcile`: `TestEntryNamesItsOwnOfSeveralAbandonedTimelines`. Scenario `twice-promoted-entry-timeline`.
