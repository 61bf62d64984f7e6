# A dead node kept automatic suspension off after a change of the witness

**Found by** an independent tester (a model), on the witness.

**Symptom.** The witness was removed and added while a node was dead. The standby's loss then stopped writes.

**Cause.** One stored flag meant both that all nodes have the setting and that a witness votes, and setting it waits for every node.

**Fix.** The flag holds only the setting. The decision and the status check the witness.

**Tests.** The scenario `dead-node-disables-auto-suspension`. `sim`: `TestAutoSuspensionOutlastsChangeOfWitnessBesideDeadNode`.
