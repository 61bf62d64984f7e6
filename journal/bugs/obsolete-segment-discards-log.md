# One flipped bit in an obsolete log segment discarded the whole log, even of a shard's only replica.

**Found by** an independent tester (a model), on earlier leads. The node started with an empty log, and `node recover` then lost 12 of the last 20 commits.

**Cause.** Opening the log failed on the directory of any retained segment. The server then moved the log aside without knowing whether another copy existed, because the site's state is in that log.

**Fix.** A damaged directory before the last segment makes only the entries of earlier segments unreadable. A replica whose checkpoint has passed them does not notice.
For other damage, the file `ONLY_COPY` in the data directory says that the node has the only replica of a primary's or a rejoining site's shard. Such a node keeps its log and refuses to start.

Reading the role from the shards' checkpoints was rejected: they lag a promotion by up to a minute.

**Cost.** That node stays down until an operator acts. Earlier releases ignore the file.

**Tests.** `TestDamagedDirectoryFailsOnlyReadsOfEarlierSegments` and `TestDamagedLogOfOnlyCopyIsKept`.
