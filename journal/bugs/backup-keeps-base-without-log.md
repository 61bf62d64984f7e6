# A continuous backup reported a restorable time although its log did not continue its base

**Found by** an independent tester (a model), on backups.

**Symptom.** The backup was restarted after a bit flip in its manifest's `log_digest`, or after the loss of all segments of its last chain. It took no new base and
raised no warning, and its metric followed the present. No state could be restored until the next `--base-interval`.

**Cause.** Only a restore compared a base with its first segment. The writer and `--list` compared chain numbers, which a log that has lost its end uses again.

**Fix.** `FindLogEnd`, which all three call, makes that comparison. The writer takes a new base whenever the log does not reach the newest one.

**Tests.** The scenarios `damaged-log-digest-keeps-base` and `reused-chain-number-skips-base`.
