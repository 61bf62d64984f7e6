# A rejoin waited forever for the vote of a shard on a copy from its time as the standby

**Found by** a tester (a model). A one-replica primary crashed under load, and two of its three nodes returned on copies from before its switchover.

**Symptom.** After `promote --force` on the standby, `rejoin` stayed at "resolving 4 transactions in doubt". No lost commit was exported, and the lag limit stayed lifted.

**Cause.** The log of such a copy ends below the fork, so its base is stale. A stale leader refused every query with `WRONG_MODE`, so the intact shard's prepares
stayed in doubt. The rejoin waited for them, and only the rejoin refills a stale base.

**Wrong guess.** The first runs suggested that the copies had to keep their inodes. With new inodes, 4 of 6 runs hung too: exactly those with a transaction in doubt.

**Fix.** During a rejoin, such a shard answers that it has lost its vote, as a recovered shard does (version 4). If no other participant can decide the transaction,
the drain no longer counts it, and the fork exports its prepares with an unknown outcome. Afterwards 12 of 12 runs passed, 9 of them with transactions in doubt.

**Rejected.** An abort could deny a commit that a client has seen. A timeout would also export transactions that a slow participant can still decide.
Outside a rejoin the prepares still count, because only a fork to a standby exports them without the site's request.

**Not changed.** Version 3 has no answer for a lost vote, so the rejoin still waits there.

**Test.** `TestRejoinExportsPrepareBesideCopyOfFormerStandby` in the simulator.
