# After a site's first start, a majority waited for the dead first leader

**Found by** a model, by reading, and reproduced by an independent tester (a model), on real processes.

**Symptom.** Nodes 1 and 2 committed before node 3 had any entry. Node 1 died, and nodes 2 and 3 served nothing.

**Cause.** A newly initialized replica needs a report from every voter, because an earlier disk of its node may have acknowledged a commit.

**Fix.** The site's first state lists the processes that its control leader has heard before any epoch or cut existed. No earlier disk of those nodes can have acknowledged a commit, so their replicas need only a majority.

| Rejected option | Objection |
|---|---|
| Serve only once every replica has an entry | A node that dies during the first start would block it. |
| Let a peer vouch that it saw the process before the first election | Its other reports can be older than that election. |
| Identify the disk, not the process | A snapshot from just after `init` has the same identity. |

**Tests.** The scenario `first-start-waits-for-leader`. `sim`: `TestFirstStartSurvivesLossOfFirstLeader`.
