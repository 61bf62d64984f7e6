# `apply --all` mixed two histories that were merged before `upgrade finalize`

**Found by** an independent tester (a model), on the order of entries.

**Symptom.** At deployment version 4, a reverted primary booked berths that only the standby had as booked. After a failback, the rejoin and the finalization, `apply --all` applied both bookings.

**Cause.** The command required version 5 of the deployment, but not of the entries. Those that are merged at version 4 lack [the bit that separates the histories](failback-before-merge-mixes-histories.md).

**Fix.** `apply --all` needs [read marks](conditional-repeat-applied-twice.md) from the entry's fork on, and so a fork at version 5, with only such timelines after it. Before, only inserts needed that.

**Cost.** Entries that are pending at the finalization need their IDs. `--all --overwrite` still applies those without adds, conditions and reads.

**Tests.** The scenario `unfinalized-merge-mixes-histories`, which was an expected failure. `reconcile`: `TestEntryNeedsItsIDIfReadsWereNotRecorded`, with a mutant.
