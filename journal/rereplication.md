# Re-replication and failure domains

A dead node left its shards with two replicas until an operator removed it, and placement ignored racks.

| Question | Options | Choice |
|---|---|---|
| What happens to the dead node | Remove it; or keep it as a member without replicas | Keep it. A repaired machine then needs no command, and `status` keeps naming the loss. |
| Where the decision is stored | A list of evacuated nodes; or nothing | Nothing. The leader compares the nodes that have replicas with those that should, so an interrupted or redirected move needs no case of its own. A new leader starts the delay again. |
| The delay | | 15 minutes. At 3 TB per node a copy takes hours, so a reboot must not start one. It was not tuned by measurement. |
| Room | Node count alone; or disk space too | Both. Filling the survivors' disks would turn one lost node into refused writes everywhere. |
| A whole rack is lost | Wait; or put two replicas in one rack | Three copies in two racks survive more than two do. They spread again when the rack returns. |
| A standby with one replica | | Left to the operator: the copy would cross the link and affects the lag limit. |

Placing on the old ring and then repairing violations would pick any idle node, and lose the bound on replication peers. So the initial
placement interleaves the domains and takes the six nearest nodes of other domains. Without domains it must stay that of 4d6bfe6.

`/readyz` ignores replicas that a move is still copying to a node. Otherwise a re-replication would take all survivors out of a load balancer at once.

In the `rereplication` drill at test size, with a delay of 2 s, all shards had three current replicas 3.2 s after the first kill and 4.1 s after the second.
With 64 shards and `--rate 200` on 3 cores, that took 7.9 s and 9.5 s, and none of 4,510 probe requests failed.
