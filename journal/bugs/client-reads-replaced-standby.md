# Clients read a standby that `standby attach` had replaced

**Found by** an independent tester (a model), on the witness and attachments.

**Symptom.** Standby reads returned rows that were frozen at the attachment, without an error, while the attached standby was current.

**Cause.** The replaced site kept its role and its timeline, so the clients took the nodes of both sites for one standby.

**Fix.** A standby that the primary has told that it is not attached publishes no role, and refuses reads and feeds. One that cannot reach the primary cannot know that it was replaced,
so all three clients use only the standby nodes that the last serving primary has listed.

**Cost.** A node that joins the standby while the link is cut gets no reads until the primary has heard of it.

**Tests.** `gateway`: `TestReplacedStandbyServesNoRead`. `client`: `TestStandbyThatThePrimaryDoesNotListGetsNoRequest`, and its equivalents in `PoolTest.java` and `test_pool.py`.
