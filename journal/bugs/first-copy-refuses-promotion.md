# A standby with a complete first copy could not be promoted if the primary failed before announcing the end of that copy.

**Found by** an independent tester (a model), on the operator's tools. The standby served reads, but `promote --force` kept answering that it was taking its first copy.

**Cause.** The promotion trusted the primary's last known state over the standby's own cut.

**Fix.** Only the cut decides. The primary's state selects the message of a refusal, and makes the loss window open-ended.

**Cost.** None.

**Test.** `TestStandbyWithCutIsPromotedBeforeItHearsThatItsFirstCopyHasEnded`.
