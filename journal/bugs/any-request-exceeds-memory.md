# Floods of ordinary requests exceeded the memory budget, or stopped another caller

**Found by** a developer (a model), with a scenario that floods every method and route.

**How it showed.** With a budget of 512 MiB and 64 shards, after the fixes for locks, metadata and lookups:

| Flood | Before | After | Cause |
|---|---|---|---|
| Commits of 900 KB behind an unread response | 1,142 MiB | 385 MiB | A queued response is part of its call, which retains the plan and the message. |
| Small reads on 1,000 streams | 1,004 MiB | 443 MiB | A call was charged a third of its size, and each waiting stream buffers 1 MiB. |
| Scans on 1,000 streams | No second caller served for 20 s | 510 MiB, and served | All streams waited with planned calls in one queue. |
| Lookups of 900 IDs | 996 MiB | 377 MiB | Unary requests of up to 16 KiB were free. |
| Pins | 638 MiB | 384 MiB | Each has a request for every shard. |

Each figure is one run on a busy machine.

**Cause.** The budgets counted large messages, and took everything else for small.

**Fix.** Responses are copied out of their calls once a send has blocked. Medium messages have a quota. While the gateway's mailbox is full, a caller plans only four groups of calls at once.
Beyond a share of waiting streams, one whose connection has a backlog is ended. The limit on calls in flight follows the memory, and a caller keeps its fair share beside a flood of resolutions.

**Test.** The scenario `any-request-exceeds-memory`, and `TestFloodOfContinuingWorkLeavesFairShare`. [What remains](../access-limits.md) has the cost and the limits.
