# An apply with an unknown outcome was reported as refused

**Found by** an independent tester (a model), from the code. It was shown in a unit test only.

**Cause.** The outcome went into the entry's element of `errors`, which promises that nothing was done. The command listed the entry as not applied.

**Fix.** The whole request fails, with a message that the entry may have been applied and that repeating the request is safe.

**Cost.** The command stops there, and has to be run again.

**Test.** `reconcile`: `TestUnknownOutcomeIsNotReportedAsRefusal`.
