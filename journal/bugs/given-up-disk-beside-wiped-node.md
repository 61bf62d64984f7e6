# A single site stays unavailable after a given-up disk returns beside a wiped node (open)

**Found by** the simulator, in 3 of 60 seeds.

**Cause.** H10 counts by placement, so it takes the two disks for an unchecked majority of a shard, although `node recover` has removed both voters.
If other shards have trusted majorities, the site counts as partly restored, and no waiver is allowed.

**Why it is open.** `given_up_nodes` cannot exempt the disks: a node stays in that list after it has become a voter again, and remains a voter of the shards that were not re-formed. The check needs each shard's actual voters.

**Test.** `TestSiteServesAfterGivenUpDiskReturnsBesideWipedNode`, an expected failure.
