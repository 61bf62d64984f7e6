# A range delete was not read at the caller's read point

**Found by** two independent testers (models), on recorded histories and on the commit path.

**Symptom.** A gRPC or HTTP caller scanned a range and committed `DELETE_RANGE` with the scan's read point. The commit deleted a row that was inserted in between, where `kv.proto` promises `CONFLICT`.
After a direct read, `Submit` failed with `ErrLimitExceeded` for rows that had been deleted before the call.

**Cause.** The gateway did not count a range delete as a read. It dropped the read point of a request without read keys or ranges, and listed the range at a direct read's timestamp, which is only a lower bound.

**Fix.** `planning.HasReads` includes a range delete that has a read point, so the check of the ID's epoch covers it too. A commit that lists ranges first gets a direct read's final timestamp, as a read does.

**Cost.** One round trip for a range delete after a direct read. A request that sends an old read point with a range delete now gets the documented `CONFLICT` or `SNAPSHOT_EXPIRED`.

**Tests.** `gateway`: `TestRangeDeleteIsValidatedFromItsReadPoint` and `TestRangeDeleteIsListedAtTheFinalTimestampOfADirectRead`.
