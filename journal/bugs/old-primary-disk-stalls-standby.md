# A standby node with a disk from when its site was the primary never caught up, which stopped all writes

**Found by** an independent tester (a model), on recorded histories.

**Symptom.** With one replica per shard, `status` said for 40 s that a shard "has not applied the site's role yet", and the primary refused writes at the lag limit.

**Cause.** The disk had an undecided prepare, and a leader proposed no fork while it had one. The other participants had left that timeline, so nothing could resolve it.

**Fix.** In a standby, the leader drops such prepares in the entry that has the fork. One with a vote up to the fork gets an abort record: the shard then rolls back below it, and
the primary sends the true outcome. A later one is exported with an unknown outcome, because this disk could be the only one that has it. Both records exist in earlier releases.

**Cost.** A copy from before a rejoin can add an entry with an unknown outcome for a transaction that the rejoin has already settled.

**Tests.** `TestStandbyCatchesUpFromOldPrimaryDiskWithPrepares` in the simulator. The leader now exports undecided prepares even if the site does not ask for it, so the mutant
that cleared that request was no longer caught. It now drops the prepares where they are saved.
