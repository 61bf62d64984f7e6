# A finalization disconnects the other site or the witness

**Found by** independent testers (models), on the operator's tools and on the upgrade from cf0baf1d. A model that tried 4ec7aff2 against a build with version 5 found the witness's case.

**How it showed.** After `upgrade finalize --force` and a promotion, the old primary booted with its old binary. The link worked, but it was never fenced, and it served stale reads
and accepted writes once the operator followed its advice. An old standby took the working link for silence. A plain `finalize` succeeded beside an old witness, which then refused every handshake.

**Cause.** A node refused every connection with a binary below its deployment version, and announced a version that such a binary refuses. Votes, leases and the timelines that fence a site travel on those connections.

**Fix.** The cross-site control connections, including the witness's, stay open to an older binary. The dialer announces version 3 on them, and only heartbeats, votes, leases and observer
queries pass. To both ends that is a link which loses the other messages, so it needs no new rule. cf0baf1d keeps no arbiter record, and exchanges only heartbeats and probes.

**Rejected.** Sending the old site only a detachment would fence a former primary, but would leave a current one without leases, and make an old standby refuse its promotion.

**Cost.** A later release cannot rely on a new field in those messages for safety. No rows pass until the older site is upgraded, so its lag limit still stops writes.

**Limit.** The old binaries cannot change. With a lifted limit, cf0baf1d serves from its start until the first heartbeat arrives, and earlier releases are still refused.

**Tests.** `TestOlderBinaryOfOtherSiteExchangesOnlyArbitration`, and the scenarios `previous-primary-never-fenced`, `previous-standby-promoted-beside-primary`, `finalize-disconnects-witness` and `unmigrated-primary-never-fenced`, all against the released binaries.
