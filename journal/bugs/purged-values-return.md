# `rejoin` wrote the keys and values of purged entries back into the reconciliation log

**Found by** an independent tester (a model), on failovers.

**Symptom.** Nine entries were dismissed and purged before the rejoin. After it, `reconcile export` printed their values again.

**Cause.** The collector wrote the old primary's copy of each commit unconditionally.

**Fix.** A merge is conditional on the absence of the entries' marks. If that fails, the collector looks the marked entries up, and leaves out those that have no other row.
Skipping all marked entries would be simpler, but an incomplete entry that was only dismissed would never get its other parts.

**Cost.** One condition per merged row, and one scan per entry that is settled already.

**Test.** `sim`: `TestRejoinCompletesDismissedEntryAndLeavesPurgedOneEmpty`.
