# A diverged replica's cross-shard commit was exported as several incomplete entries

**Found by** an independent tester (a model), on rolled-back majorities.

**Symptom.** One cross-shard commit appeared as two or three entries of the reconciliation log, none of which could be applied.

**Cause.** A diverged replica exports an undecided prepare at its vote, and each shard has another vote and another fork. `Summarize` joined only the entries just above a fork.
`LostBatch.OutcomeUnknown` also meant both "undecided" and "possibly live", so a decision on another shard could not complete the entry.

**Fix.** An undecided prepare of a diverged replica is `Uncertain`. `Summarize` moves every pending part of a request to its decided entry or, without one, to its highest vote.

**The same mistake elsewhere.** `decodeEntry` took the mark "possibly live" only from the last shard's part, so `apply` could accept an entry of which another part was live. Any part counts now.

**Cost.** `Summarize` keeps an ID for each cross-shard entry with an unknown outcome. The parts stay separate until it runs, which `reconcile list` and `apply` cause.

**Tests.** `TestDivergedVotesShareOneEntry`, `TestJoinOfDivergedVotesProvesNoCommit`, `TestEntryWithPossiblyLivePartIsNeverComplete`, `TestDivergedReplicaExportsUndecidedPrepareAsUncertain`.
