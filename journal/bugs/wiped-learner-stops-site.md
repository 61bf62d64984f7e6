# A node that was wiped during its own move, beside a restored one, stopped the site

**Found by** a model, by reading, and reproduced in the simulator.

**Symptom.** The site refused clients for good, although two of the three voters of every shard had trusted disks.

**Cause.** The two nodes were most of the move's target placement. They stored the mark of a restored majority as soon as the restored replica resumed as a voter.

**Fix.** On a primary, a replica does not count as resumed if its startup check finds a majority of trusted voters. Those could have filled an empty disk instead.
Once it has caught up, its node exchanges its mark for that of an empty disk, as a [given-up node](given-up-disk-beside-wiped-node.md) does.

The membership must be current: either the leader of the highest term has reported, or the trusted voters have applied all that they know to be committed.
A voter that replays its log can report a membership that is two changes old.

**Failed attempt.** Requiring a leader left the stall if the restored node had been that leader.

**Tests.** `sim`: `TestLearnerWipedBesideRestoredDiskKeepsSiteServing`. `recovery`: `TestRestoredReplicaResumesUnlessTrustedMajorityIsProven`.
