# A short pause of a standby node during its `node remove` discarded its replicas, with the cut and any unexported commits.

**Found by** two independent testers (models), on the operator's tools and on earlier leads. After a pause of 3 s, empty replicas re-formed the node's shards. `promote --force` then found
no cut, and a rejoining site exported 72 of 120 lost commits.

**Cause.** Quorum recovery took a leaving node for lost as soon as the failure detector suspected it. So did the poll that protects a majority's entries.

**Fix.** The membership target lists the nodes that were down when the operator named them, and drops one that answers again. Only those count as lost.
The command waits 5 s for a silent standby node before it names it, so a restart at that moment costs nothing either.

**Cost.** If a node fails for good during its removal, the operator has to repeat the command, as its progress line says. Removing a dead standby node takes 5 s longer.
A control leader of an earlier release lists no node, so such a removal should wait until the upgrade has ended.

**Tests.** `TestSilenceOfLeavingNodeDoesNotReformItsShard`, `TestRemovalGivesUpOnlyNodeThatIsDownSinceItWasNamed` and the scenario `restart-at-start-of-removal`.
