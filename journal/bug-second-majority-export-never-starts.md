# A rolled-back majority can fail to start its export

**Found by** a model that tested `node remove` in the simulator, with one seed of 40.

**Symptom.** A shard has two majorities, and neither has spooled a page of it after 25 s. An operator who empties the rolled-back disks without the runbook's log line loses an acknowledged commit.

**Suspected cause.** The kept majority has no leader, and its last incarnation is also in the rolled-back history. `mayBeFromOwnMajority` then takes each of its followers for a lagging member of the sender's majority.

**Fix.** None has been tried. An answer could name the follower's voters, which would tell the majorities apart.

**Test.** `TestRolledBackMajorityAlwaysSpoolsItsCommits`, an expected failure.
