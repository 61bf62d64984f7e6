# In a single site of three, one dead node blocked the restart of another

**Found by** a model's review of the observers, and reproduced by an independent tester (a model), on real processes.

**Symptom.** Node 3 was dead, and node 2 restarted with SIGTERM. Nodes 1 and 2 served nothing until the override.

**Cause.** One approval and one silent observer are a tie. The silent one may be alone in knowing of a later start, or of commits after a snapshot of the running node.

**Fix.** After its last write, a node that stops cleanly logs the name of one observer: the last that it has heard and that was not draining. A disk with that record
has every write of its process. Each later start from it needs that observer's registration, so its approval as a running node shows that there was none, and breaks the tie.

| Rejected option | Objection |
|---|---|
| Let any running peer break the tie | A revert goes unnoticed if that peer was cut off, and the other copy is dead. |
| Let either observer break it after a clean stop | The node can start with one, commit, be reverted, and start with the other. |
| Trust a peer that saw the connection close | A firewall or a proxy closes it too, while the node goes on committing with the third. |

The first version let a restarted observer break the tie, which an independent tester (a model) also showed to lose a commit after a true override and a revert.

**Cost.** Such a start takes the 500 ms for which the silent observer may still answer. [What remains](../startup-limits.md).

**Tests.** The scenario `dead-node-blocks-restart`. `observer`: `TestCleanStopBreaksTieForOneStart`, `TestRestartedObserverBreaksNoTie` and `TestOnlyNamedObserverBreaksTie`. `sim`: `TestCleanRestartsBesideDeadNode`.
