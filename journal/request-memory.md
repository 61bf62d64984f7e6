# The memory and the passes of a request

## Problem

At saturation with 16 shards, a primary spent 11% of its CPU on decoding and planning requests, 8% in the gateway's loop, and 5% on direct reads and responses.
Those stages allocated 5.1 KB per `freight` commit. `BenchmarkFreightCommit` covers them without sockets and shards: 30,500 instructions and 12 allocations per commit, with no function above 4%.

## Design

| Memory | Owner | Reuse |
|---|---|---|
| A decoded request | The stream's `RequestDecoder` | By the next request |
| The key table and the fingerprint's input | The planner, from a pool | By the next plan |
| A commit's call, transaction and participants | One slot, which no message points into | After a success, at the gateway's next flush |
| A direct read's message | A slot of the bypass | After its worker has answered. One that the gateway takes over is left to the collector. |
| The response to a commit or a direct read | Encoded at once into the stream's chunk | After the send |
| Prepares, with their keys and mutations | Immutable, and left to the collector | None |

Only a success reuses memory. Every failure leaves its objects to the collector, so no error path needs to know of the reuse.
