# `--max-age` accepted an old standby state

**Found by** an independent tester (a model), on recorded histories.

**Symptom.** After a link outage of 30 s, `export --standby --max-age 10s` succeeded without writes that were 30 s old.

**Cause.** The visible cut was dated by one shard's next close record. An idle shard stops closing during an outage, so that record was from after it.

**Fix.** The cut is dated by a time before its issue, from the shards and outage logs that are at it. `Age` is then an upper bound, apart from the offset between the sites' clocks.

**A second cause.** Another tester (a model) found that the gateway took the age at the reply, from a cut that had risen since the call chose its timestamp. The call now keeps that cut's time.

**Failed.** I first gave a cut of unknown time the highest age. That was needless: zero already means unknown, which `MaxAge` refuses.

**Cost.** `Age` is higher by about one epoch's fetch.

**Tests.** The scenario `standby-age-too-low`. `gateway`: `TestAgeIsThatOfTheCutAtWhichTheReadBegan`.
