# A promotion beside a restored primary sometimes asked for the override after its claim

**Found by** the test `TestRestoredPrimaryRegainsReconciliationEntriesFromStandby`, which failed in 7 of 152 runs on a busy machine.

**Symptom.** Without a witness, `promote --force` failed with "nodes that the other site has given up or restored may still serve", although the lag limit had been confirmed.

**Cause.** If the promotion did not finish in the step that made its claim, the next step checked the limit in the new record, which the claim itself had lifted.

**Fix.** The check reads the record that the claim has replaced.

**Wrong guess.** That the test killed the primary before the limit had returned. Waiting for that changed nothing, so the test is unchanged.

**Tests.** That test, and `TestPromotionBesideRestoredPrimaryJudgesTheRecordThatItsClaimReplaces`.
