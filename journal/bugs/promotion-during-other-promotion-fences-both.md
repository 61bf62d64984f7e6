# Two opposite promotions over a working link fence both sites

**Open.** Found by an independent tester (a model), on [promotions during a handover](promotion-during-handover-fences-both.md).

**Symptom.** Without a witness, east got `promote --force` just after it had fenced itself for west's. Both commands failed, and no site served until `rejoin --site`. No answer was wrong.

**Cause.** A promotion waits only under the fence of a handover, and is refused only once the other site is known to be the primary. That wait also lets a command that began during a switchover reach this race.

**Fix to try.** Wait for the end of the other site's promotion too, while the link works.

**Tests.** The scenario `promotion-during-other-promotion-fences-both` is an expected failure.
