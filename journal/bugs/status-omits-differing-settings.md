# `status` did not report nodes that disagreed on `rereplication_delay` or `refill_rate`

**Found by** an independent tester (a model), on operators' tools.

**Symptom.** One node's values applied to the whole site, and nothing named them.

**Cause.** Only some fields had a rule. Two different values of `auto_suspend_delay` had none either.

**Fix.** The control leader compares the three fields among the nodes that decide them, and a difference is the warning `settings_differ`.

**Cost.** None.

**Tests.** `control`: `TestStatusNamesDifferingSettings`.
