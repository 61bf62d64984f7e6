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

