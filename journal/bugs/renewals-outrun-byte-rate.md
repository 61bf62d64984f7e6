# At the lowest byte rates, an export never finished

**Found by** an independent tester (a model), on the new limits of callers.

**How it showed.** With `--max-bytes-per-second 1`, `export` of one row printed nothing in 100 s.

**Cause.** The renewals of its snapshot always passed, but were charged more than the rate repaid.

**Fix.** Renewals and releases are free. That export now takes about a minute.

**Test.** `TestSnapshotRenewalsAddNoDebt`.
