# A superseded primary answered a final `HISTORY_DIVERGED` to a valid token, and a consumer with a short timeout never got a true one.

- **Found by** the simulator (`TestChangeFeeds`), and by a developer (a model) reading the rule.
- **Cause:** a primary counted as current once a feed's limit had kept rising for 2 s. With the lag limit lifted that is the watermark, which also rises on a superseded primary. Each new stream started the 2 s again.
- **Fix:** proof instead of time. The feed takes an epoch that was fetched after it was opened. It refuses an unknown timeline once the standby has confirmed that epoch or granted a lease for it, or at once without a standby.
  Until then it reports a stall, which moves the Go client to the other site.
- **Cost:** a primary that cannot reach its standby gives no final answer to a token of an unknown timeline.
- **Tests:** `TestPrimaryWithLiftedLimitRefusesUnknownTimelineOnlyWithProofFromStandby`, `TestConsumerWithShortTimeoutLearnsOfDivergedHistory`, and the scenario `superseded-primary-refuses-valid-token`.
