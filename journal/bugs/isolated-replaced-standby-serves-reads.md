# A replaced standby that hears of no replacement serves its frozen rows

A standby that reaches neither arbiter cannot learn of its replacement. It now [refuses reads by their age](standby-serves-old-rows.md).

**Found by** an independent tester (a model), on [the clients' choice of a standby](new-client-reads-replaced-standby.md).

**What it breaks.** The runbook says that clients do not read from a replaced site. P5 holds: the rows are an exact prefix, a read point has their age, and a `Client` never goes back.
`min_timestamp` and `WaitForStandby` wait for any later commit. A plain HTTP `GET` shows no age.

**Partial fix.** `standby attach` takes the old standby out of the arbiter record, and the witness passes that record on, but the standby believed only a detachment from the primary.
It now also refuses reads and feeds once its record names another standby than the primary's last summary did.

**Why it cannot refuse at once.**

1. In run A, the standby is suspended and paused, the primary is lost, and the standby resumes. It has the only copy of the data.
2. Run B is the same, except that `standby attach` runs during the pause. That command must work while the old standby is silent, because it replaces lost sites.
3. The old standby receives the same messages in both runs, so it refuses reads in B only if it refuses them in A.

The same holds if the suspension also falls into the pause, with the override. So a fix must stop the reads of every standby that has paused or restarted since its primary fell silent, and that reaches no witness.
Those are the reads with which an operator inspects or exports the last copy, as the runbook of `site detach` does with `export --standby`. They would be refused to avoid an answer that P5 permits, so that rule was not built.

**Tests.** `TestStandbyLearnsOfItsReplacementFromWitness` in `sim`, with its mutant. The scenario `isolated-replaced-standby-serves-reads` checks the refusal by age.
