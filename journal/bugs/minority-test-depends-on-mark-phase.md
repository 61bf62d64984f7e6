# The test of an unpromotable standby minority depended on the phase of the checkpoint marks

**Found** by a developer (a model): `TestStandbyMinorityBehindCheckpointIsNotPromoted` failed at some commits and passed at others.

**Cause.** The test was wrong. It expects the other shards' checkpoints to pass the end of the survivor's log, but let the survivor lag by less than `MarkInterval`.
A checkpoint ends at a mark. If none fell into that lag, all shards had a common timestamp, and the promotion rightly succeeded there.

**Fix.** The survivor lags by two mark intervals. The assertion is unchanged, and the test runs on four deployments instead of one.
