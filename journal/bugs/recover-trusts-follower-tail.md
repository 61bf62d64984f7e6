# `node recover` made an aborted transaction live

**Found by** a model that read the code, and reproduced in the shard's test cluster.

**Symptom.** A leader sent a commit to one follower, and crashed before its own sync. That follower stayed down while the other two aborted the transaction.
They lost their disks, and the recovered follower reported the transaction as committed.

**Cause.** In a group of up to four voters, a follower trusted the whole end of its log, because it and the leader would block every election. That holds only if the leader has synced what it sent.

**Fix.** Every survivor trusts only the entries that it knows to be committed, in `site detach` of a minority too. New records leave `Recovery.blocking_voter` zero, so no format changes.

**Rejected.** A sync before each send, which would slow every commit. The follower's disk is the same whether or not the leader had synced.

**Cost.** The last acknowledged commits that only a follower has, without their commit index, get an entry with an unknown outcome. With a standby, they are above its cut.
If that site rejoins instead, such a prepare of a live transaction gets an entry too, because rows cannot refute an uncertain vote. `TestRejoinExportsNoLonePrepareOfLiveTransaction` now lets the commit index arrive first.
The simulator's check now allows that for a prepare that a lost leader of the shard got just before its last append could reach the survivor: within a close interval, a tick, four messages and four syncs (32 to 94 ms).
Its first version accepted any recipient, 100 ms, and all later prepares. An independent tester (a model) pointed that out.

**Test.** `TestRecoveryDistrustsUncommittedEntriesOfFollower`, with a mutant.
