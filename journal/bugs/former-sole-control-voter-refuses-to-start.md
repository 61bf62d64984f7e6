# The former sole voter of the control group refused to start with an unusable log

**Found by** a reviewer (a model), by reading the code.

**Symptom.** A site grew from one node to three, and its first node crashed within 5 s, with a damaged log segment. It then stopped with "restore the control agent" beside two running voters.

**Cause.** The voters of the last snapshot decided whether the log was the only copy. [The fix for shards](former-sole-voter-refuses-to-start.md) had left out the control group.

**Fix.** The node keeps the log until another leader's heartbeat proves that there is another copy, and then rebuilds the replica.

**Cost.** Without such a leader, the node stops after 30 s instead of at once, unless its disk knows no other node of the site.

**Tests.** The scenario `former-sole-control-voter-refuses-to-start`, which reaches the bug only if the growth takes under 5 s. `control`: `TestUnusableLogOfFormerSoleVoterNeedsAnotherLeader`.
