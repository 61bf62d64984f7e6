# A diverged replica's export omitted deletions, or all of its tables

**Found by** models that read the code, and reproduced in the shard's test cluster.

**Symptom.** After the rollback of a majority, the third replica was deleted with acknowledged changes that got no entry:

- A deletion that no archive, log or key list reached.
- Every row of its tables, if the kept history had since had 1,024 leaders and nothing proved a divergence. It only logged a warning.

**Cause.** The export read only the replica's own data. That has no trace of such a key, and cannot tell a lost row from an outdated one.

**Fix.** In both cases the replica compares its rows with the leader's by range digests, as a rejoining base does, and exports the differences with an unknown outcome.
The leader serves its rows at the common timestamp, or at its checkpoint if that is later. It does not call the reconciliation log complete meanwhile.
A leader of 4ec7aff2 understands the request, but always serves its checkpoint, which may lack a key.

**Cost.** Where the key lists are incomplete, each key that the kept history has created and checkpointed since gets [a deletion with an unknown outcome](comparison-omits-deletions.md).
A replica that is removed after it has missed 1,024 leaders gives such an entry for each row that has changed meanwhile, even without a rollback. Wiping it first avoids that.

**Tests.** `TestDivergedReplicaExportsUnlistedDeletion`, `TestRemovedReplicaWithoutEvidenceOfDivergenceExportsDifferingRows` and `TestDivergedComparisonContinuesWithNextLeader`.
