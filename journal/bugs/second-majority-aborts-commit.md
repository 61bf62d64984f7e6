# A rolled-back second majority aborted an acknowledged commit of the majority that was kept

**Found by** the simulator, while a model wrote the test for the choice between two majorities.

**How it showed.** A shard had moved off two nodes, which then returned with older disks. Another participant had an acknowledged commit in doubt, asked their leader, and aborted it. Nothing was exported.

**Cause.** A gateway believed any node that claimed to lead the shard.

**Fix.** While it resolves a transaction, a gateway ignores an abort from a node that the shard's placement does not list, and every abort while the site is fenced with two majorities.
The operator's promotion, which follows the removal of one majority, ends that.

**Failed attempt.** The placement alone left 5 of 24 seeds failing. The rolled-back control group had published the fence, and with it the old placement.

**Cost.** Aborted transactions stay in doubt until that promotion. The site is fenced meanwhile.

**Test.** `TestRolledBackMajorityAbortsNoCommitOfTheKeptOne`
