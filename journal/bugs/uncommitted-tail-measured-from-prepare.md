# The simulator rejected an unknown outcome of a vote that had waited for a lock

**Found by** seed sweeps of `TestRecoveryBesideWitness` and `TestPromotionAfterRecoveryKeepsNothingThatWasExported`.

**Symptom.** At 94bbc485, seeds 1,000 to 3,499 of each test gave one failure: 2145 and 1899. An entry had an unknown outcome, and the check knew no cause.

**Cause.** The check was wrong. A survivor can [lack the commit index](acceptance-drops-undecided-entry.md) of the votes that were appended just before the loss, but the check measured from the prepare.
In seed 2145, the prepare was sent at 2.810 s and waited. The leader applied its commit at 2.988 s, and was wiped at 2.990 s. In seed 1899, the prepare preceded the wipe by 117 ms.

**Fix.** The check measures from the first append that has the vote. Its bound is one message latency shorter, and a prepare without an append excuses nothing.

**Tests.** Both seeds pass. So does seed 6 of both tests with [the patch that had made it fail](repeat-joins-commit-after-fence.md) the same check.
