# A pinned snapshot was reported as expired while its last holder restarted

**Found by** an independent tester (a model), on recorded histories.

**Symptom.** A read got the final `SNAPSHOT_EXPIRED`, and succeeded after the restart.

**Cause.** The gateway took it for proof that no live node knew the pin, although they had missed it or had new disks.

**Fix.** While a node is down, only a node that has seen the pin expire or be released proves its end. Each worker remembers the last 256 such pins in memory. Anything else gives `UNAVAILABLE`.

**Cost.** While a node is down, a snapshot that ended before all other nodes last started gives `UNAVAILABLE` too.

**Tests.** `gateway`: `TestLivePinIsUnavailableWhileItsHolderMayBeDown`. `shard`: `TestOnlyNodeThatHadPinReportsItsEnd`.
