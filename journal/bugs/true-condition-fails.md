# `RequireValue` failed although the row had that value

**Found by** an independent tester (a model), on the fixes to the storage.

**Symptom.** About one commit in 1,000 got `ErrConditionFailed` for rows of 40 kB that never changed. No release had this bug.

**Cause.** Since [each key of a load has its own limit](conditions-load-all-values.md), a shared load can skip a value under another commit's limit. A commit that had found the row in the cache, and resumed after its eviction, took the skipped value for unequal.

**Fix.** A skipped value of the condition's length counts as not loaded, so the commit loads it under its own limit.

**Cost.** One more load in that case.

**Tests.** Scenario `true-condition-fails`.
