# A primary that was started from file-by-file copies of running nodes served partial transactions.

**Found by** an independent tester (a model), on earlier reports. Twelve counters that every transaction increments together had different values.

**Cause.** The tables were copied after the log, and were ahead of it. Each shard then restarted its log at its own checkpoint, as it does after a row diff.

**Fix.** On a restored disk, a log that ends before its checkpoint is unusable. The replica is rebuilt from its peers. If they are no better, the shard waits for an operator, and a primary's only replica refuses to start.

**Cost.** None for consistent copies. Copies of several nodes from different moments still look consistent, and only a standby can check them.

**Tests.** `TestCopiesWithTablesAheadOfTheirLogsElectNoLeader`, `TestSoleCopyWithTablesAheadOfItsLogRefusesToStart` and `TestOneCopyWithTablesAheadOfItsLogIsRepairedFromPeers`.
