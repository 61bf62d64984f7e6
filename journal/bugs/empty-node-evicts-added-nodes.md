# A node with an empty disk restarted its site alone, and evicted the intact nodes that had joined through `node add`

**Found by** an independent tester (a model), on operators' tools.

**Symptom.** A site had grown from one node to three, and failed with three unshipped commits. Its first node got a new disk, and started 8 s before the others.
They adopted its state and counted as removed, so `rejoin` exported nothing.

**Cause.** An empty node concluded that every disk was empty after it had asked only the initial members. Its granted state version outranked the others'.

**Fix.** `listPossibleMembers` is the one answer to who may have a newer state: the known members, and every node of the configuration file that has not provably left.
A site records its removed nodes. The primary sends its record of the standby's members, removed nodes and replica count while the link is silent, and an empty site restarts with it.
The record alone would miss a node that joined during an outage of the link. The file alone would miss a node that it does not list yet.

**Cost.** An empty site also waits for a `joins_later` node that has never been started. `status` and the log name it.

**Tests.** `control`: `TestEmptyNodeWaitsForEveryPossibleMember`.
