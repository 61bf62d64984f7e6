# After a node named by `rejoin --lost` had returned, `reconcile apply` applied the last commits first

**Found by** an independent tester (a model), on failovers.

**Symptom.** 17 to 41 of 200 keys ended one revision behind an entry that was marked `applied`.

**Cause.** The parts of an undecided transaction share an entry at the fork's timestamp plus one. When the returned node completed such an entry, it kept that position, ahead of all others.

**Fix.** Each part stores its vote, and a complete entry has the highest as `commit_timestamp`. The entry's ID stays, because its mark depends on it. `reconcile.Sorter`
holds such entries back until a pass reaches their timestamp, in the server and across the pages of `--all`. An entry of an earlier release has no votes.
It takes the highest timestamp that its timeline could have had, which is as good, because its locks excluded later writes to its keys.

**Cost.** One field per undecided part.

**Test.** `reconcile`: `TestEntryOfUndecidedPreparesIsAppliedAtItsHighestVote`.
