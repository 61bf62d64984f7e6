# A disk that is reverted in place, while every node that remembers its newer state is down, loses acknowledged commits

**Found by** a model that audited the manual's caveats. **Fixed** by [observers](../observers.md), which give up P3 in the run below unless another location answers. That entry has what remains.

**How it shows.** A and B acknowledge a commit x while C is down. A stops, B's disk is reverted to before x, and B starts beside C. A read returns the value from before x.

**Proof.** Take a second run, in which x is never submitted, A dies for good, and B and C restart on their own disks. In both runs B and C start with the same bytes and file
identities, and get the same messages: none from A, and none from a standby that has x, because x was acknowledged before it was shipped. So they act alike.
In the second run one node of three has failed, and P3 requires them to serve. They therefore serve in the first run too, without x.

Each way out gives up a promise or needs a witness:

| Option | Why not |
|---|---|
| Wait for every voter after a restart | One dead node and one restart would stop the shard. |
| Acknowledge only when all replicas, or the standby, have the commit | One slow node or the link would stop or delay every write. |
| A counter outside the disk | It needs hardware or a service that is not reverted with the machine, and a write to it per commit. |

**What limits the damage.** A copied directory is detected, and `--restored` declares a revert. Any node or standby that remembers the newer state exposes it.
When A returns, [it exports x](diverged-replica-exports-nothing.md) before it is rebuilt, provided that it had learned that x was committed. Otherwise x looks like any entry of a deposed leader.

**Test.** `reverted-disk-loses-commit` and `TestRevertedDiskLosesNoCommit`.
