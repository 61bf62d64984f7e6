# A rolled-back majority can fail to start its export

**Found by** a model that tested `node remove` in the simulator, with one seed of 40.

**Symptom.** A shard had two majorities, and neither had spooled a page of it after 25 s. An operator who emptied the rolled-back disks without the runbook's log line lost an acknowledged commit.

**Cause.** The kept majority had elected no leader since the divergence, so its last incarnation was also in the rolled-back history. `mayBeFromOwnMajority` took each of its followers for a lagging member of the sender's majority.

**Fix.** Such a follower counts as lagging only if its node is a voter or learner in the sender's Raft configuration.

**What remains.** The export still waits for a leader if the sender's configuration includes every running node of the other majority. Why the failing seed had no election was not examined.

**Cost.** No format or protocol changes. An outdated former member can now answer too, which makes the export start at a lower timestamp.

**Test.** `TestRolledBackMajorityAlwaysSpoolsItsCommits` prevents that election. Of 36 seeds, all lost the commit without the fix, and none with it.
