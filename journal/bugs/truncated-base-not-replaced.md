# The continuous backup did not replace a newest base with a truncated file

**Found by** an independent tester (a model), on the fixes to backups.

**Symptom.** No new base followed within 20 s, although one did after a changed byte.

**Cause.** Only the check of the contents marked a base as damaged, and the failed check of the sizes skipped it.

**Fix.** The check of the sizes marks it too.

**Cost.** A listing that wrongly omits a file causes one more base.

**Tests.** Scenario `truncated-base-not-replaced`.
