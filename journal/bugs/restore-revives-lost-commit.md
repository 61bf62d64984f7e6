# `restore --to` loaded commits that a promotion had lost, without saying so

**Found by** an independent reviewer (a model), on the documented guarantees.

**Symptom.** A time between a fork and the end of that chain restored rows that the live deployment never had afterwards.

**Cause.** The log did not record why a chain had ended.

**Fix.** The backup finds the last kept commit when it starts a chain, in every chain that the loss reaches, and lists those in all later segments. `restore` refuses a later state of such a chain, unless `--include-lost-commits` is given. The first fix recorded only the preceding chain, and a tester restored lost commits from before an earlier gap.

**Cost.** A new optional field in a segment's header. A backup that has not run since the loss cannot know of it.

**Tests.** `continuous`: `TestLostHistoryStartsANewChainWithABase`. Scenarios `restore-revives-lost-commit` and `restore-revives-lost-commit-before-gap`.
