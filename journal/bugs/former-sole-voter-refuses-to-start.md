# A former sole voter with an unusable log refused to start, although its shard had grown

**Found by** a reviewer (a model), by reading the code. An independent tester (a model) found that the first fix trusted an outdated placement.

**Symptom.** The node stopped with "has no other replica" while two other voters were running.

**Cause.** Only the voters at its last checkpoint decided whether the log was the only copy.

**Fix.** The node starts without that replica, and keeps its log. A heartbeat from another leader, in at least the term of the log, proves that there is another copy, and the replica is rebuilt. The placement alone is no proof, because its other nodes may still be empty. Nor does a placement without other nodes prove the opposite, because it comes from the same old disk. The control group got [the same fix](former-sole-control-voter-refuses-to-start.md) later.

**Cost.** Without such a leader, the node stops after 30 s instead of at once, unless its disk knows no other node of the site.

**Tests.** The scenario `former-sole-voter-trusts-old-placement`. `shard`: `TestUnusableLogOfFormerSoleVoterIsRebuilt` and `TestUnusableLogOfSoleVoterIsKeptWhileItsGroupGrows`.
