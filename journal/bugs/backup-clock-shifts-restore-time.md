# With a slow clock on the backup's machine, `restore --to` included later transactions and `undo` deleted later rows

**Found by** an independent tester (a model), on the change feed and backups.

**Symptom.** With a clock 70 s slow, a restore had a deletion that began 7 s after `--to`.

**Cause.** Each commit's time was limited to the local clock plus a minute, so that one jump of a node's clock would not expire every base.

**Fix.** The log stores the primary's times unchanged, and only the retention is limited by the local clock. If the primary's clocks are set back, the log's time stands still, and after a minute of that a new chain starts. This replaces `TestClockJumpDoesNotMoveTheLogIntoTheFuture`, which required the limit.

**Cost.** A slow local clock delays the retention. Setting most of the primary's clocks back by over a minute causes a gap.

**Tests.** `backup`: `TestLogKeepsTimesThatAreAheadOfTheLocalClock`, `TestClockJumpExpiresNoBaseAndHidesNoCommit`. `continuous`: `TestFrozenTimeEndsTheChain`.
