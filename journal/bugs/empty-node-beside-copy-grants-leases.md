# An empty standby node granted leases for its predecessor

**Found by** an independent tester (a model), on the [votes of restored sites](replaced-control-group-inherits-vote.md).

**Symptom.** A one-copy standby was promoted behind a partition. A copy of one of its nodes and an empty machine then started beside the old primary, which answered stale reads and acknowledged writes.

**Cause.** The host of a shard's only replica grants leases without the control group, because no promotion can bypass it. The empty node took that placement from the copy's state.

**Fix.** A node on any unchecked disk, restored or replaced, leaves the grants to the control leader.

**Test.** The scenario `empty-node-beside-copy-grants-leases`.
