# A removed node that was initialized again kept the old primary from rejoining

**Found by** an independent tester (a model), on the fixes to site membership.

**Symptom.** `rejoin` was refused until `standby attach` had run. This was a regression from the instance IDs.

**Cause.** The empty node took the attachment while the primary was down. The displaced instance could return only to a standby, and the other site had been promoted.

**Fix.** It can also return to a primary whose attached instance is silent and has never become its standby.

**Cost.** None.

**Tests.** `control`: `TestPrimaryThatRemovedNodeHasDisplacedReturnsToPromotedSite`. Scenario `removed-node-blocks-rejoin`.
