# A short partition at the start of `node remove` gave up the disk of a running standby node

**Found by** an independent tester (a model), on the fixes to refills and membership.

**Symptom.** The node answered the command, but not its peers for 3.5 s. Its shard was re-formed empty, and the standby could not be promoted.

**Cause.** The control leader took every named node that its failure detector suspected for lost. The command's wait of 5 s covered only nodes that were silent toward the command.

**Fix.** The command lists the nodes that have answered it in `ProcedureRequest.running_nodes`, and the leader does not give those up.

**Cost.** A running node that stays cut off holds up its removal, until the operator stops it and repeats the command. A program that calls the API itself must set the field.

**Test.** `control`: `TestRemovalKeepsDiskOfNodeThatAnswersTheCaller`.
