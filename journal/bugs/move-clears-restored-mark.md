# A membership change ended the check of a restored shard, which then served half a transaction

**Found by** an independent tester (a model), on the fixes to refills and membership.

**Symptom.** After `site set-replicas 3` on a site that refused clients, one scan returned old and new values of one transaction. A refused promotion also succeeded.

**Cause.** The restored mark belongs to a node. Copies of its replicas on other nodes counted as trusted, and then vouched for the original.

**Fix.** A shard whose leader's data is unchecked does not move, and keeps its previous voters. It counts as restored if any possible set of voters has a restored majority, which covers a restore during a move.

**Cost.** A membership change waits for the other site's check, or for `standby suspend`. Its progress message says so.

**Tests.** `control`: `TestRestoredShardMovesOnlyOnceChecked` and `TestShardRestoredDuringMoveStaysRestored`.
