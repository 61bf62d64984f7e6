# `node remove` just after `standby suspend` claimed that a dead standby node may hold lost commits

**Found by** a local CI run, in the drill `remove-standby-node`.

**Symptom.** The command failed after 5 s and advised `--force`, although no commit had ever been lost. It was seen once; the cause is from reading.

**Cause.** A suspension changes the primary's mode, and its shards count as unreported until they have applied that. The command read this count once, then waited in vain for the standby.

**Fix.** It reads the primary's status again before it refuses.

**Cost.** None.

**Tests.** `TestRemovalUsesCurrentCountOfUnreportedShards`.
