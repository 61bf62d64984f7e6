# A continuous backup that was never scraped raised no alert

**Found by** a model that read the alert rules.

**Cause.** `PlimsollBackupBehind` compares a metric of the last week, and has no result without one.

**Fix.** `PlimsollBackupMissing` fires after five minutes without that history.

**Cost.** A deployment without a continuous backup has to delete the rule.

**Test.** `deploy/alerts_test.yml`: "a continuous backup is first scraped after 10 minutes".
