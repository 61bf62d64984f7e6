# Advice led to reviving a replaced primary, or deposing the serving one

**Found by** an independent tester (a model), on the advice of `status`.

**Symptom.** For a start wait, `status` advised `--allow-unreported-loss` without the condition that the other site had not been promoted, and the old primary then served stale rows. Beside a serving primary it advised promoting the fenced site, and the dry run did not warn.

**Cause.** Each text had its own version of the flag's condition. The advice for a silent link took every other role for a standby's, and ignored the other site's status.

**Fix.** Every text takes the condition from `wire.OverrideCondition`. A fenced site is advised to rejoin. Beside a serving primary, `status` and the status page drop each clause that advises a promotion or the override. A promotion's dry run warns if the other site answers as a working primary, or has replaced this one.

**Cost.** That dry run asks all nodes for their status. A node's log and metrics see only its own site, so their advice stays conditional.

**Tests.** `wire`: `TestEveryTextWithOverrideStatesItsCondition`. `health`: `TestNoAdviceDeposesServingPrimary`, `TestFencedSiteIsAdvisedToRejoin`. `e2e`: `TestFencedSiteIsNotAdvisedToDeposeServingPrimary`.
