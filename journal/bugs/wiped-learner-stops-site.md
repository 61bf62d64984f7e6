# A node that was wiped during its own move, beside a restored one, stopped the site

**Found by** a model, by reading, and reproduced in the simulator.

**Symptom.** The site refused clients for good, although two of the three voters of every shard had trusted disks.

**Cause.** The two nodes were most of the move's target placement. They stored the mark of a restored majority as soon as the restored replica resumed as a voter.

**Open.** A first attempt needed a leader, and left the stall if the restored node had been that leader. A second one did not count a replica as resumed beside a trusted majority.
It [let a restored majority serve unchecked](restored-majority-serves-unchecked.md), and was undone.

**Tests.** `sim`: `TestLearnerWipedBesideRestoredDiskKeepsSiteServing`, as an expected failure.
