# A replica that version 4 had evacuated continued its shard at version 5

**Found by** an independent tester (a model), on upgrades.

**Symptom.** 4ec7aff2 had moved a shard from node 7 to node 4. Node 4 died before a forced finalization, and node 7 returned during its evacuation. When node 4 returned too, the shard's only current replica was deleted, and `promote` failed.

**Cause.** A leaderless shard gets no recorded formation at the finalization. Node 7's obsolete replica admitted the evacuation's target as a learner, so the shard moved without a re-formation and kept a term below node 4's.

**Fix.** During the evacuation of a shard without a formation, a sole voter on a node that the state rules out admits no replica, and counts in no survey. The target re-forms the shard, and that record supersedes both old replicas.

**Rejected.** Deleting that voter at once: after a cancelled move, the state can rule out the only current replica.

**Not covered.** By reading, the evacuation can choose the returned node itself as the target, and the state then does not rule it out.

**Tests.** `multiraft`: `TestObsoleteSoleVoterAdmitsNoReplica`. `recovery`: `TestSurveyOmitsObsoleteSoleVoter`.
