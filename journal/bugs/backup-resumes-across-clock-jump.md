# A continuous backup that restarted after the primary's clocks had jumped ahead claimed the whole period of the jump.

- **Found by** a review of the tests (a model): none bounded a stream's first batch any more. It was shown with a shifted local clock and log, not with shifted nodes.
- **Cause:** a batch counts as a jump if it is ahead of the local clock and of the primary's last report. After a restart, that report was from after the jump.
- **Fix:** a resumed log takes the local clock as both references, unless its own end shows that clock to be slow.
- **Cost:** if the local clock is over a minute slow and the backup was stopped for longer than that offset, it can take a new base, with a gap before it.
- **Remainder:** a chain's first batch is not bounded, because it looks the same under a slow local clock. That chain claims no earlier time.
- **Test:** `TestFirstBatchAfterARestartDoesNotMoveTheLogIntoTheFuture`.
