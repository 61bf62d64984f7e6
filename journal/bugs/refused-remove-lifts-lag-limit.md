# A refused `node remove` left the lag limit lifted

**Found by** an independent tester (a model), on operators' tools.

**Symptom.** With one of a standby's two nodes dead and two replicas, the command lifted the limit, recovered the groups, and then failed with `would have 1 nodes for 2 replicas`.

**Cause.** Only a control leader checked the request, and the command had to change both sites to get one.

**Fix.** The command first checks the nodes' site and the remaining node count on the statuses, with the function that the leader uses.

**Cost.** None.

**Tests.** `adminclient`: `TestRemovalIsCheckedWithoutControlLeader`. The scenario `refused-remove-lifts-lag-limit`.
