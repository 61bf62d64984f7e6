# After `site detach`, entries lost their order and their tombstones

**Found by** an independent tester (a model), on reconciliation and detachment.

**Symptom.** A site was detached during a merge. `apply --all` then left the earlier of two values in six of eight keys. After any detachment, an untouched absent key counted as changed, and entries named the base timeline in place of the client's.

**Cause.** The new deployment had two fresh timelines. Chunks that it merged counted as abandoned, which lowered their order group below that of earlier commits, and no earlier fork was recording deletions.

**Fix.** The first timeline carries the site's history as `inherited_timelines`, and the site keeps its abandoned timelines. They decide a commit's origin, order and tombstones. They never decide that a commit is live, because the shards may have had no common cut, and no client's timeline ID becomes valid.
A fork stays recording only if it is from deployment version 5 and at or below a common cut, so that the data would show the recording's end.

**Cost.** The site's state keeps its earlier timelines. A deployment that 4ec7aff2 has detached has none.

**Tests.** `TestChunksMergedAfterDetachmentKeepTheirOrder`, `TestDetachmentKeepsRecordOfDeletions` and the scenario `detach-forgets-history`.
