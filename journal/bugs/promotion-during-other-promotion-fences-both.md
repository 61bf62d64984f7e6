# Two opposite promotions over a working link fenced both sites

**Found by** an independent tester (a model), on [promotions during a handover](promotion-during-handover-fences-both.md).

**Symptom.** Without a witness, east got `promote --force` just after it had fenced itself for west's. Both commands failed, and no site served until `rejoin --site`. No answer was wrong.

**Cause.** A promotion waited only under the fence of a handover, and was refused only once the other site was known to be the primary.

**Fix.** A site that has fenced itself for the other's promotion waits for its result, while the link works in both directions and no witness could accept its claim.
A dead site or a cut link ends the wait after 1 s.

**Incomplete first fix.** It excepted a primary that decides alone under a lifted limit. Another tester (a model) fenced both sites that way, in 3 of 3 runs.

**Cost.** Over a working link, the old primary cannot preempt a stalled promotion. It resumes when that fails, after at most 30 s.

**Tests.** The scenario `promotion-during-other-promotion-fences-both`, and `TestPromotionWaitsForOtherPromotionOnlyWhileThatSiteAnswers` with a mutant.
