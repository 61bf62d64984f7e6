# `status --check` succeeded while a new standby had no data

**Found by** an independent tester (a model), on operators' tools.

**Symptom.** During the first copy of an initialized standby there were only warnings, although `promote --dry-run` said `no complete cut`.

**Cause.** An initialized replica at timestamp 0 counts as current, and no rule looked at the cut.

**Fix.** The standby's control leader runs the check of `promote` for every status, and a refusal is the problem `standby_not_promotable`.

**Cost.** `status --check` fails, and `PlimsollProblem` fires, for as long as a first copy takes.

**Tests.** `control`: `TestStatusAndPromotionAgreeOnTheCut`. `health`: `TestStandbyWithoutCutIsAProblem`.
