# One full node prevented the rebuild of a dead node's replicas

**Found by** an independent tester (a model), on node faults.

**Symptom.** In a site of six nodes, one was below `min_free_disk` and another died. No replica was rebuilt, although four nodes had space.

**Cause.** The plan spread over every live node, and one node's shortage discarded all of it. Operators' changes did not look at space at all.

**Fix.** Every planner passes its target through `fitTarget`, which gives the copies that do not fit on a node to the others. No copy starts on a full node. If one fills during a change, its copies go elsewhere after 30 s,
or the command ends with that cause.

**Limit.** A rebuild still starts only if all of it fits within the failure domains. `status` names the node that lacks space.

**Tests.** The scenario `full-node-blocks-rebuild`, `TestFullNodeNeitherBlocksRebuildNorGetsCopies` and `TestRemovalAvoidsNodeThatFillsAfterThePlan`.
