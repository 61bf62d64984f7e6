# A follower that found its own table damaged during a row diff neither stopped nor caught up

**Found by** an independent tester (a model), on storage.

**Symptom.** It logged `a row diff was cancelled` three times a second.

**Cause.** The importer retried every error but a failed commit, including those of its own reads.

**Fix.** The view reports the failed read to the engine, which stops the node, as for [a damaged source](damaged-source-blocks-rebuild.md). Damage in a received table is not the receiver's, and does not stop it.

**Cost.** None.

**Tests.** `storage`: `TestRowDiffReportsDamageToTheEngineThatHasIt/target_of_digests`.
