# `txn` and `put` hid a commit behind an error of stdout

**Found by** an independent tester (a model), on the command line.

**Symptom.** With stdout on a full disk, `txn` committed and then exited with 1 and only "no space left on device", which suggests repeating it.

**Fix.** The error says that the transaction has committed, and at which timestamp.

**Test.** `cli`: `TestFailureOfStdoutDoesNotHideACommit`.
