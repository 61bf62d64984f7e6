# A restored or reinitialized first node did not wait for the nodes that had joined later, and served old data

**Found by** an independent tester (a model), on operators' tools.

**Symptom.** A primary had grown from one node to three. Node 1 started first, with `--restored` and a disk from before the growth. It returned an overwritten value, and acknowledged a write that was lost when the others returned.

**Cause.** A sole voter asked only the members in its own old state, which listed no other node.

**Fix.** A control replica on a suspect disk asks [every possible member](empty-node-evicts-added-nodes.md), unless a voter with a trusted disk answers. That also covers three restored voters whose group has moved since.
Suspect shard replicas wait in the same way, after a control leader has confirmed the list of nodes. Quorum recovery, which a standby starts by itself, needs the same answers.
`MayDiscard` had the same mistake: it took a voter that the state did not list for one that had given up its log. It now needs a recorded removal.

**Cost.** A new or wholly restored site starts only once every node of its configuration file answers, including those with `joins_later`. `node recover --lost` overrides that for a node that is gone.

**Tests.** `control`: `TestRestoredFirstNodeWaitsForConfiguredNodes`. `recovery`: the script `possible_members`.
