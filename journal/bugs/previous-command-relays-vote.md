# The previous release's `standby suspend` relayed the vote of any standby

**Found by** an independent tester (a model), on new instances of a site.

**Symptom.** With all nodes at deployment version 5, the command of 4ec7aff2 fetched the vote from a standby that was never attached. Both sites acknowledged writes.

**Cause.** Only the command passed the attached instance to the standby, and the primary did not know who had voted.

**Fix.** The standby's reply names its instance, and from version 5 the primary requires that in the repeated request. A standby at that version treats a request without a sender's instance like one from a new instance.

**Cost.** At version 5, the command of 4ec7aff2 cannot relay a vote. It still works over the link, through the witness and with the override.

**Tests.** The scenario `previous-command-relays-vote`. `sim`: `TestSuspensionWithoutLinkNeedsRecordInStandby`, with a mutant.
