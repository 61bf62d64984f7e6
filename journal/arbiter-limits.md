# Limits of the arbiters

Each of these stops a site, and none of them loses a commit or gives a wrong answer.

| Case | Why it stays |
|---|---|
| Without a witness, the link fails just after a handover offer. | Only one arbiter can be reached, and [no protocol](bugs/handover-link-failure.md) lets either site act alone. `status` names the commands. |
| Without a witness, an outage of the standby stops the primary's reads after one lag limit, and a suspended primary needs the override after each full restart. | The primary gets the same messages if the standby has been promoted, and its reads would then be stale. Strict serializability is promised, and service without a second arbiter is not. |
| A promoted standby with fewer replicas than the primary serves only reads, and is not armed. | An acknowledgment promises to survive the loss of a minority of replicas, which one copy cannot. The command says that it waits, and `--allow-fewer-replicas` ends the wait. |
| A primary that has lost its majority, or whose disks hang, is not replaced automatically while one of its nodes is heard. | It can return with every commit, whereas a failover gives some up. No promise covers a lost majority, and `promote --force` works. |
| A primary that returns within the one-way delay of an automatic claim is still replaced. | A claim cannot be withdrawn, and any later check has the same race. The loss stays in the reported window. |
| A site with two majorities keeps electing control leaders, and an export can wait for a shard's leader. | It takes reverted disks of a majority. The site is fenced, and its commands are refused with the remedy. The rejoin that can stall is a known issue. |
| The record names a site that cannot use it, and its claim has lifted the limit. | That site may have acknowledged any number of commits, so taking the record back is a failover without a bound. An operator's `promote --force` needs no override. |
| The link fails within the round trip of a proposal. | The other arbiter may have accepted it. A pending removal of the witness then ends its leases until the sites meet, and a decided lift disarms the standby, which `status` shows. |
| Without a witness, a refused `standby suspend` keeps its proposal. | The command carries that proposal to the standby. If the link returns first, the record lifts the limit for a moment, and the primary does not. |
