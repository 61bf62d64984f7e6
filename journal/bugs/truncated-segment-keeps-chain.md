# A truncated last segment went unnoticed, and no later commit could be restored

**Found by** an independent tester (a model), on damaged backup volumes.

**Symptom.** The last segment of a stopped backup was truncated after its header. The backup continued without a warning, and reported states as restorable that failed until the next daily base.

**Cause.** The start read only headers.

**Fix.** It reads the whole last segment, and starts a new chain if that is damaged. Damage to earlier segments still needs `restore --dry-run`, because a day has up to 28,800.

**Cost.** One read of at most a segment per start.

**Test.** `continuous`: `TestTruncatedBlocksOfTheLastSegmentStartANewChain`.
