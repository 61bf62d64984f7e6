# A leader whose voters had lost their disks led forever

**Found by** an independent tester (a model), with a recorded history.

**Symptom.** A follower of a shard with two voters returned with an empty or old disk, during a promoted site's growth. Every read timed out for 4 minutes, while
`status` and `/readyz` called the site available, and nothing named `node recover`.

**Cause.** The leader counted a voter toward its quorum while that voter's node was alive, although the node now had another replica.

**Fix.** A silent voter does not count once its node has a learner, or has asked to join under another ID. The shard then has no leader, as after the loss of that node.
The first fix knew only the request, which a learner no longer sends, so another tester hid the loss again with a change of leader during the copy.

**Tests.** Scenario `leader-without-majority-looks-available`, `TestSilentVoterOfNodeThatAsksToJoinLeavesTheQuorum` and `TestSilentVoterOfNodeWithLearnerLeavesTheQuorum`.
