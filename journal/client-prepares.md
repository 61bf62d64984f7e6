# Prepares from the client

## Problem

A cross-shard commit took three round trips: client to coordinator, coordinator to leaders, leaders to followers. For `book` the
second overlaps the epoch fetch. For `settle` it does not, and `settle` is the slowest tenth of the transactions.

## Options

| Option | Round trips | Verdict |
|---|---|---|
| Followers acknowledge to the coordinator | 2.5 | Not built: the next one saves more. |
| The client sends each shard its part, and then the decisions | 2 | Not built. A node would have to trust the client's fingerprint and participants, and a dead client would hold locks until resolution. |
| The client sends the whole request to every leader's node, and one of them coordinates | 2 | Not built. A partial coordinator is a new kind of transaction, which a `Resolve` or a duplicate at that gateway must not join. |
| **The same, and every one of them coordinates** | 2 | Chosen. |
| Followers also acknowledge to the client (`314ca71`, a prototype) | 1.5, also on one shard | Measured below. |

Since [any number of gateways may have a request](commit-protocol.md#one-request-at-two-gateways), the chosen design changes nothing
between the nodes. Each gateway authorizes, checks and admits the whole request, and completes it whatever the client does. The only
new rule is that it may answer with its own shards' replicated votes, if the lag is within the limit. Each leader also gets the
decision from its own node, half a round trip sooner. The price is messages in the square of the shard count, so the client
does this for up to 5 shards and 4 KiB, and not for a second after a node has throttled it.

A shard names the reason for a refusal only until that is replicated, so the client takes the most specific of the answers.
If one node has voted and another was not reached or refused admission, it resolves.

## Result

From the same runs as [direct reads](direct-reads.md#result), which every row includes. Medians in ms.

| Commits/s | Design | `settle` | `book` | `update_status` | `file_customs` | Cores per primary |
|---|---|---|---|---|---|---|
| 150,000 | One coordinator | 40.5 | 33.3 | 30.1 | 26.6 | 3.60 |
| | **From the client, after a read** | 38.7 | 34.3 | 31.1 | 27.3 | 3.68 |
| | For `book` too | 46.6 | 37.9 | 35.3 | 31.1 | 3.89 |
| 30,000 | One coordinator | 25.0 | 20.4 | 19.2 | 17.4 | 2.46 |
| | **From the client, after a read** | 23.6 | 21.4 | 20.1 | 18.1 | 2.46 |
| | For `book` too, and acknowledgments to the client | 21.9 | 17.8 | 17.9 | 15.6 | 2.53 |
| 150,000, an hour later | One coordinator | 54.0 | 44.8 | 35.1 | 32.8 | 3.78 |
| | **From the client, after a read** | 51.7 | 45.6 | 36.4 | 33.8 | 3.81 |
| | For `book` too, and acknowledgments to the client | 62.2 | 49.9 | 37.6 | 33.3 | 3.92 |
| The same, one primary down | One coordinator | 59.1 | 47.6 | 43.0 | 37.6 | |
| | **From the client, after a read** | 56.8 | 49.2 | 44.5 | 38.9 | |

The guess was a whole round trip, or 5 to 7 ms. The gain is 2 to 3 ms against the unaffected kinds, because the client now waits for the
slowest of three of its own connections, which vary more than those between nodes. The other kinds were about 1 ms slower in every run, and
so was the overall median. The trade is close. It was kept for the slowest kind, which decides the tail, and for hot rows; the p99 was lower
in two of five runs and higher in three, so a gain there is not shown.

Acknowledgments to the client gained another 11 to 12% at 30,000 commits/s. At the peak they lost, at least with this prototype. They were not kept: the client library would decide what is durable, from a
vote that is predicted and not yet applied, and every node would push its log positions to every client.

## Only for lock owners

The price above is paid by each participant: a `settle` sent it about four prepares and four decisions, and got four votes. The hottest account
is in a fifth of the cross-shard commits, so its worker had 1.8 times as many messages (calculated), and [saturated on 48 machines](hot-shard.md#4-the-stall-on-48-machines).
The client now does this only for a commit with locks, where a whole queue gains the round trip.
