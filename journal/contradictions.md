# Contradictions between the documents

An independent tester (a model) listed 25 pairs of statements in 4ec7aff2 that disagreed with each other, or with the requirements.

## One statement was imprecise

The precise one was kept. No promise of the guarantees changed.

| Topic | Corrected |
|---|---|
| A snapshot ends at a change of the timeline and on low disk space, and a replaced primary answers its reads until it learns of that. | `client.Snapshot`, the client guide |
| A transaction may expire after 5 s. Whole exports need the old primary's disks and commit archive. | README |
| An entry with an unknown outcome may be live. The log's pages are in the order of the IDs. | `client.LostTransaction`, the proto files |
| The retry of a slow upload has no ID. | `client` |
| Tables receive unconfirmed commits under a lifted limit, so a rejoin may read both copies. Such a primary needs no lease without a witness. | Architecture, `rejoin` |
| Only a standby with one replica keeps outage logs. It gives up a disk before the refill only with `--force`. | Runbooks, `node remove` |
| A migration skips releases. Only a rolling upgrade can be rolled back, on a node that has its disk. | Limits, `upgrade finalize` |
| `FindLostTransactions` needs the role `read`. | API |
| With a witness, a restored site can still need the override. A dead witness is a problem. `auto_failover_delay` needs it too. | Deployment, monitoring, `witness remove` |
| 64 shards are fewer than 8 per node from 9 nodes on. | Sizing |
| A revert in place is noticed only if an observer knows the later state. | Changelog |

## The system was wrong

A failover could lose a dismissal. `dismiss` now waits for the standby, and is refused unless that follows.

## The system falls short of the requirements

Each has a row in the README's known issues, or is stated where a user chooses it.

| Requirement | What holds |
|---|---|
| No failure splits a transaction, or loses a confirmed commit. | Not after a revert in place that no observer notices. See [the observers](observers.md). |
| In-doubt transactions resolve within 5 s of a reachable majority. | A node that awaits its observers counts as down. See [the limits at a start](startup-limits.md). |
| The lag stays under 10 s, or writes are refused. | A forced promotion lifts the limit, because the only other site has just been lost. Outage logs bound the receipt, and `outage_log = "0"` refuses writes instead. |
| The standby takes over at 6 TB. | Three standby machines hold one replica, so writes need `--allow-fewer-replicas` or more machines. |
