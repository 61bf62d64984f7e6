# Copies of a control majority that shared no shard served beside their originals

**Found by** an independent tester (a model), on [copies of a primary](restored-primary-serves-beside-originals.md).

**Symptom.** After `node remove`, two control nodes shared no shard. Their copies started beside the standby, while the originals kept the witness. Both sides ran `standby suspend` without the override, and both acknowledged writes.

**Cause.** The restore check looked only at shards. Trusted peers ended the copies' marks, and rule A10 applied only while a shard was restored. A new cluster hides that, because its first shard is on the control nodes.

**Fix.** `restorecheck` treats the control group like a shard: peers cannot check a restored majority of it, an empty disk that joins one inherits the mark, and it stops a primary's clients.
`failover.RestoredGroups` carries both kinds of group to every rule. Only the rules about missing rows still count shards alone.
A primary does not move its control group off unchecked disks, and adds no voter that would make such a majority.

**Cost.** A primary with a restored control group and intact shards now waits like any restored primary, and starts a new client timeline.
A standby in that state needs the override for a promotion until its primary has checked it.
As beside a restored shard, nodes that have been silent since the restore count as copies, so a shard with one copy and one such node waits for that node.

**Follow-up.** [Copies from the middle of a move](copies-during-control-move-serve-beside-originals.md) of the control group needed another fix.

**Tests.** The scenario `control-copies-serve-beside-originals`, `TestRestoredControlGroupAloneAwaitsWitness`, and two tests of `restorecheck`, with mutants.
