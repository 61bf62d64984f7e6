# `txn` kept only the last of two equal bounds

**Found by** an independent tester (a model), on clients.

**Symptom.** `add n -100 min 0 min -1000` ignored `min 0`.

**Cause.** Each bound overwrote the earlier one.

**Fix.** The parser refuses a repeated bound.

**Cost.** None.

**Tests.** `TestParseRefusesRepeatedBound` in `txnscript`.
