# A restart of the primary kept outage logs from starting

**Found by** the design of [outage logs](../outage-logs.md), and shown by an independent tester (a model).

**Symptom.** A standby node died, and the primary restarted before its logs had begun. All writes were refused until that node returned.

**Cause.** A restarted primary ships nothing before it has compared every shard's history with the standby's, and only the dead node had it.

**Fix.** From deployment version 5, each cut is replicated with the digest and the last incarnation of every shard that has changed. A new log carries them, and the primary compares them with its own (O3).
That also holds after a restart of both sites.

**Rejected.** Trusting a disk that its observers have vouched for. An unnoticed revert would then lose confirmed commits that the dead node still has.

**Cost.** A standby with one replica and at least three nodes logs 22 to 25 bytes per changed shard with each cut, by calculation. Its speed was not measured.

**Tests.** `TestWritesOutlastStandbyFaultAtPrimaryRestart`, `TestWritesOutlastStandbyFaultAtRestartOfBothSites`, `TestProofNeedsDigestAndIncarnationUpToCut`, and the scenario `primary-restart-blocks-outage-log`.
`TestRolledBackPrimaryStartsNoOutageLog` replaces a test that required the stall after any restart.
