# `node remove` took an outage log along

**Found by** independent testers (models), on the standby and on suspected losses.

**How it showed.** `node remove` of a running node that held an outage log printed "Done". With that machine erased and the primary lost, the standby could never be promoted. The same happened while an evacuation's new replica was still reading the log.

**Cause.** A removal waited for snapshots and spooled pages, but not for outage logs.

**Fix.** A leaving holder stays a member until its logs are dropped (O5). Only `--force` for a dead holder ends that wait, and the procedure's message says so.

**Cost.** The removal lasts until the dead node has returned or its shards are refilled, which can take hours.

**Test.** `TestRemovalAwaitsOutageLog`.
