# A delayed continuous backup reported that the clocks were set back

**Found by** an independent tester (a model), on earlier suspicions.

**Symptom.** With `--segment-interval 61s` and a store that was full for a minute, the backup started a new chain although no clock had changed.

**Cause.** One tick within a burst of commits that share a time counted as a whole interval of frozen time.

**Fix.** The ticks only raise the suspicion. The backup ends its chain if the primary's present is in fact before the end of the log.

**Cost.** One probe per suspicious tick.

**Test.** `continuous`: `TestDelayedLogIsNotTakenForClocksSetBack`.
