# `restore --to` loaded commits that a promotion had lost, without saying so

**Found by** an independent reviewer (a model), on the documented guarantees.

**Symptom.** A time between a fork and the end of that chain restored rows that the live deployment never had afterwards.

**Cause.** The log did not record why a chain had ended.

**Fix.** The backup finds the last kept commit when it starts a chain, and stores its timestamp in the first segment. `restore` refuses a later state of the preceding chain, unless `--include-lost-commits` is given.

**Cost.** A new optional field in a segment's header. A backup that has not run since the loss cannot know of it.

**Tests.** `continuous`: `TestLostHistoryStartsANewChainWithABase`. Scenario `restore-revives-lost-commit`.
