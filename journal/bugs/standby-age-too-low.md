# `--max-age` accepted an old standby state

**Found by** an independent tester (a model), on recorded histories.

**Symptom.** After a link outage of 30 s, `export --standby --max-age 10s` succeeded without writes that were 30 s old.

**Cause.** The visible cut was dated by one shard's next close record. An idle shard stops closing during an outage, so that record was from after it.

**Fix.** The cut is dated by a time before its issue, from the shards and outage logs that are at it. `Age` is then an upper bound, apart from the offset between the sites' clocks.
A cut whose time is unknown had the age zero, and now counts as older than any limit.

**Cost.** `Age` is higher by about one epoch's fetch.

**Tests.** The scenario `standby-age-too-low`. `gateway`: `TestStandbyCutWithUnknownTimeIsOld`.
