# `OpenSnapshot` returned a snapshot that had already expired

**Found by** an independent tester (a model), on clients.

**Symptom.** With a TTL of 1 s and a standby node that paused for 2.5 s, the call succeeded, and the first read failed with `ErrSnapshotExpired`.

**Cause.** Each replica starts the TTL when it gets the pin, and nobody can renew it while the gateway waits for the last shard.

**Fix.** If the last shard answers after half of the TTL, the gateway releases the pin and answers `UNAVAILABLE`, which clients retry.

**Cost.** A snapshot does not open while pinning takes over half of its TTL, or over 0.5 s if that is longer.

**Tests.** The scenario `new-snapshot-already-expired`.
