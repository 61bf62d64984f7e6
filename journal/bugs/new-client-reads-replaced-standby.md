# A client that had never reached the primary read a replaced standby

**Found by** an independent tester (a model), on the fix that keeps clients away from replaced sites.

**Symptom.** During an outage of the primary, a new client reached both the attached standby and the one that it had replaced. It read the latter's frozen rows.

**Cause.** Only a serving primary's member list told the two apart.

**Fix.** From deployment version 5, a standby's topology has the primary's count of attachments at its last contact. All three clients keep the highest count of each timeline, and ignore a standby with a lower one.

**Remainder.** A caller that reaches neither the primary nor the attached standby, or that ignores the topology, still gets the frozen rows with their age. The replaced standby has received the same messages
as one whose primary has failed, and that one [must serve reads](isolated-replaced-standby-serves-reads.md).

**Tests.** `client`: `TestStandbyOfEarlierAttachmentGetsNoRequest`, and its equivalents in `PoolTest.java` and `test_pool.py`. The scenario `new-client-reads-replaced-standby`, and `isolated-replaced-standby-serves-reads` as an expected failure.
