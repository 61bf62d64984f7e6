# A disk replacement or a restart ended the check of restored disks

**Found by** an independent tester (a model), on [the comparison of restored shards](restored-site-splits.md).

**Symptom.** A site on copies of different ages refused clients. It served 51 of a transaction's 64 rows once two of those disks had been replaced, or once it restarted with one restored node down.

**Cause.** A shard counted as restored only while the heartbeats of most of its nodes had the mark. An empty disk copied the shard without the mark, and a restarted node knew nothing of a silent peer's.

**Fix.** A node that starts on an empty disk records that, and checks no peer until none of its shards can have an unchecked majority. If it forms such a majority with a restored node, it inherits the mark.
A marked node also records that it has seen a restored majority. While it says so, the voters that a process has never heard from count as unchecked.
`node add`, `node remove`, a new replica count and re-replication move no restored shard, and use the same predicate.

**Rejected design.** Counting every dead voter as unchecked would stop the whole site if one node died while another caught up from a copy.

**Cost.** Two heartbeat fields and two log metadata keys. One restored and one empty disk among a shard's three now need the standby's check or a waiver. Below deployment version 3 neither mark is recorded.

**Tests.** `disk-replacement-ends-restore-check`, `TestReplacedDisksInheritTheMarkOfRestoredMajority` and `TestRestartWithoutOneRestoredNodeDoesNotCheckRestoredMajority`.

Deployment versions 1 and 2 lacked this check, and [no longer run](../minimum-version.md).
