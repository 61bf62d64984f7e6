# Six reports were false or silent

**Found by** a model that used release cf0baf1d as an operator.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `/readyz/primary` was 200, and `status` said "available for reads", on a primary without a lease. | Each report had its own list of conditions. | The gateway publishes the errors of its own checks at every tick, and the reports use those. | `TestReadinessAndStatusFollowRefusedReads` |
| `backup --standby` and `export --standby` copied a state ten times as old as the lag limit. | Nothing read the snapshot's age. | `SnapshotOptions.MaxAge` and `--max-age`. An unknown age counts as too old. | `TestCopyOfStaleStandbyNeedsAcceptableAge` |
| A password in an S3 endpoint reached the audit log. | The parser ignored it, and the command recorded its arguments. | Every part of a URL that could hold a secret is refused, without being quoted. | `TestLocationWithSecretIsRefusedWithoutQuotingIt` |
| Commands on a full disk left no audit record. | The failed append was only logged. | A preallocated file per role, and a gap record beyond it. | `full-disk-drops-audit-records`, `TestLostRecordsLeaveOneGap` |
| `cert issue` replaced a client's key. `init` replaced nodes' keys in a directory without the authority's files. | Every file was written as a replacement. | Exclusive creation, and `--replace`. | `TestCredentialsGrantTheirRoles`, `TestCreationKeepsKeysThatHaveNoAuthorityBesideThem` |
| A refusal advised `standby suspend` while a primary shard had no majority. | The gateway added one remedy to every cause. | The control leader chooses the remedy with the cause. | `TestLagAdviceFollowsCause` |

**Rejected.** Refusing commands on a full disk would block a failover, and the `delete --prefix` that frees the space. Redacting URLs by a pattern
fails for a password with `/` or `&`. Refused writes do not fail `/readyz`, because a load balancer would then drop a site that still serves reads.

**Limit.** On a file system that copies on write, the reserved space may not be writable. The gap record then stays in memory until an append works, so a crash before that leaves only the node's log.
