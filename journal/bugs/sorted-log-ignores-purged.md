# After a purge, `apply --all` applied a debit whose credit was dismissed

**Found by** an independent tester (a model), on reconciliation.

**Symptom.** It needed a log whose IDs are not in commit order. The balance fell below zero.

**Cause.** The command listed the order groups without the purged entries, and `checked_up_to` hid those from the node.

**Fix.** The listing includes them. A purged entry has lost its group, so it also makes the log need sorting if it follows an entry of a later group.

**Cost.** Such a log is read twice.

**Test.** `adminclient`: `TestApplyOfUnsortedLogSeesPurgedEntriesAndNamesItsTimeline`. `reconcile`: `TestPurgedEntryMayPrecedeThoseWithLowerIDs`.
