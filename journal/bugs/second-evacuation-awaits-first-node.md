# A second evacuation waited for the first node

**Found by** an independent tester (a model), on the standby.

**How it showed.** One standby node had been evacuated and stayed down. The shards of a second dead or wiped node were then never refilled, and the site could not be promoted.

**Cause.** An empty replica re-formed its group only after every member had answered or was declared lost, because its placement could be outdated. A finished evacuation forgets its lost nodes.

**Fix.** From deployment version 5, the survey does not wait for a dead node that is no possible host of the shard. That is safe because the control leader [records the formation](evacuated-replica-outlives-its-successor.md) only if the replica's state is current.
A move's previous hosts are now forgotten only on the report of a live leader.

**Cost.** None beyond that record. A replica on a restored disk still waits for every member.

**Test.** `TestSecondEvacuationDoesNotAwaitFirstNode`.
