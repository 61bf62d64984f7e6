# `reconcile apply --all` stopped at an overloaded shard

**Found** as a lead by an independent tester (a model), on the commit archive.

**Symptom.** With large entries the command failed with "a shard is overloaded".

**Cause.** It retried a throttled commit for at most a second, but only a checkpoint frees the memory of the entries before it.

**Fix.** It retries an overload for two checkpoint intervals and snapshot lifetimes. Other throttling still fails at once, because it needs the standby or an operator.

**Cost.** A lasting overload takes at least 30 s to report.

**Test.** `reconcile`: `TestCommitOutlastsOverloadUntilNextCheckpoint`.
