# A removal through the API gave up a standby node's disk after 400 ms of silence

**Found by** an independent tester (a model), as a lead on the fixes to membership, and then shown in a test of the control agent.

**Symptom.** A `REMOVE_NODES` request without `running_nodes` named a node that had been paused for 1 s. The node was recorded as lost, which lets its shards be re-formed empty.

**Cause.** Only the command waited 5 s for a silent node. The control leader took its failure detector's verdict.

**Fix.** If the named nodes would cost a shard its majority, the leader holds the request until they have been dead for 5 s. A node that answers meanwhile is moved off like any running one.

**Cost.** Such a request takes up to 5 s longer. A node that runs but stays cut off for longer is still given up, unless the caller lists it in `running_nodes`.

**Test.** `TestRemovalWithoutRunningNodesKeepsDiskDuringShortSilence`.
