# `verify` reported two primaries on different timelines as equal

**Found by** an independent tester (a model), on the leads of other testers.

**Symptom.** Exit code 0, although the sites differed in 20 rows.

**Cause.** The old primary chose a timestamp, at which the new one hashed its state at the fork. Nothing compared their timelines.

**Fix.** `verify` compares the timelines before and after it collects the digests.

**Cost.** A `verify` that overlaps a switchover fails, and must be repeated.

**Tests.** Scenario `verify-across-timelines`.
