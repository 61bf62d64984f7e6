# After an upgrade, standby shards fetched and cancelled refills forever

**Found by** the simulator, in one seed of `TestRollingUpgrades`.

**Cause.** A refill below version 4 leaves no digest, so after the finalization the shard needs another. A site without a cut has no round, so the request named no timestamp,
and the primary served its checkpoint. The shard had exactly those rows and discarded the diff, and the checkpoint waited for the standby's cut.

**Fix.** A shard with valid rows always asks for a timestamp above its log.

**Test.** `TestRefillWithoutRoundPassesPreviousRefill`.
