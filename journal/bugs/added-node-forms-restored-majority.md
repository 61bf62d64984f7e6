# An added node and one restored node counted as a restored majority, and the site refused clients

**Found by** the simulator: `TestRollingUpgrades`, seed 230973 at 3b2b32d7.

**Symptom.** A single site still refused clients on all four nodes 40 s after the last fault, and `node add` had not finished.
`standby suspend --allow-unreported-loss` was refused, because only one of the two shards counted as restored. Only one disk of three was restored.

**Cause.** Node 3 had the mark of a restored disk when `node add` moved shard 0 from nodes 1, 2, 3 to nodes 4, 2, 3.
Node 4 received this placement 25 ms after its first state, while it still had the replacement mark of an empty disk.
`hasUncheckedVoters` examines every possible set of voters, and in the target set nodes 3 and 4 are a majority of unchecked disks. Both stored the mark of a restored majority, which peers cannot clear.
The window is longer if node 3 is down: node 4 then keeps its mark, because a silent node may be restored.

**Fix.** A primary's control leader delays a step of a move in two cases.

- The new node has no shard yet, and has the replacement mark or lacks the state that started the change. A newly initialized disk gets the mark only with its first state.
- The shard would count as restored after the step. That covers `node remove`, which can move a replica to a wiped or restored node.

A node now announces at once that it has dropped the mark.

**Safety.** The counting rule is unchanged, and a delayed step is a step that a slow control leader would also take late.

**Liveness.** A node without a shard drops its mark as soon as its state is confirmed, whichever nodes are dead, so it can still replace a dead one.
The second wait lasts until one of the two disks is checked. The step would have stopped the whole site instead. A standby does not wait, because its marks can end only after a leaderless shard has moved.

| Rejected option | Objection |
|---|---|
| Refuse `node add` while a node has the mark | It misses a node that is down and starts restored during the move. |
| Move to no node that has the replacement mark | A wiped node with shards keeps the mark while a peer is dead, so two of them could each wait for the other's move. |
| Ignore an empty disk that is only in the target set | The placement does not show whether it already votes. If it does, it can form a majority with the restored disk. |

A node that is wiped during its own move, beside a restored one, still counted, [until later](wiped-learner-stops-site.md).

**Tests.** `TestAddedNodeDoesNotFormRestoredMajority` in the simulator, which failed in about a third of 200 seeds before, and `TestMoveWaitsOnlyIfItMayFormRestoredMajority`.
