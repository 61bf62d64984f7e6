# `apply --all` applied a debit whose conditional repeat a second failover had lost

**Found by** an independent tester (a model), on the [read marks](conditional-repeat-applied-twice.md).

**Symptom.** A failover lost `add card/1 -500`, and a second one lost the repeat `if-value card/1 1000; add card/2 -500`. The operator applied the repeat by its ID. `apply --all` then debited `card/1` too.

**Cause.** The repeat's read mark was lost with it, and an apply writes only the client's mutations.

**Fix.** The apply of an entry that may have read other keys than it writes marks every lost history that it can have repeated (`reconcile/historymarks.go`).
Those are the forks below its commit other than its own, and the commits of its own fork that only the standby had. `apply --all` skips their entries, and its commits are conditional on that mark.

**Options.**

| Option | Verdict |
|---|---|
| Apply the entry's own marks | Precise, but a reverted primary has written none, and they would hold up the entries of the same failover |
| Remember the applied entries during the pass | A pass does not scan beyond its last entry, and misses a concurrent apply |
| One row per fork and kind of exporter | Chosen |

**Cost.** After such an apply, all pending entries of earlier failovers need their IDs. An `apply --all` before it is not affected.
Each `apply --all` commit has one more condition, and so involves shard 0.

**Tests.** The scenario `lost-repeat-applied-twice`. `reconcile`: `historymarks_test.go`, with a mutant.
