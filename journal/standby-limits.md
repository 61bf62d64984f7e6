# What remains of the standby's limits

The promises allow the primary to refuse writes when the standby lags, and cover the loss of a minority of each shard's replicas. A standby with one copy has no such minority.

| Limit | Why it breaks no promise |
|---|---|
| A standby that has lost a shard's majority and the primary cannot be promoted, if the survivor is behind another shard's tables. | No disk has the missing commits, and [every fork would split transactions](bugs/standby-minority-blocks-promotion.md). `site detach` keeps the rest. |
| While a node of a one-copy standby is dead, the site cannot be promoted, and that node's shards serve no reads. | Those rows have one copy in the site. Refusing writes would not bring them back. `status` reports for how long, and `outage_log = "0"` refuses the writes anyway. |
| Writes stop if the standby has no control majority, its outage logs are full, or it has fewer than three nodes and loses one. So they do beside a running node whose disk has stalled. | Nothing could record the commits or the cut, or the replica is merely slow. Refusing writes is the promised remedy. |
| Under a lifted limit, the cut stands still once the primary has discarded the commits after it. | An operator has given up the bound, and the old cut stays promotable. |
| `node recover` refuses without the answer of the standby's control leader, without the replica or the log that has a survivor's missing commits, or if tables have passed the cut. | The primary has lost a majority. Continuing would drop confirmed commits or split transactions. An outage log has those commits, but serving them from there is not built. |
| The standby cannot be promoted during its first copy, or until a shard without valid rows is refilled. A refill starts over after a restart of the primary, or 5 minutes without the link. | The site has no whole copy yet. The promise of an incremental catch-up is about a replica that has its rows, and that one still fetches only what has changed. |
| A standby that is catching up stays at its cut while a primary shard has no leader. | A later cut would need that shard's commits. |
| At a round trip of 3 s between the sites, the cut stops after a restart. | On open connections it advanced with a lag of 3.1 s. A new one has 1 s to connect and 3 s for its handshake, so that it does not outwait the end of a partition. The sites are 60 ms apart by requirement, and writes are refused at the limit. |
