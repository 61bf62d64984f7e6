# The continuous backup followed a reinitialized deployment whose change history had expired, and pruned the old one

**Found by** an independent tester (a model), on the fixes to backups.

**Symptom.** Only a warning about a gap.

**Cause.** The feed reported the expiry of a token before it compared its proof, and the backup's check needed the start of the history.

**Fix.** The feed compares the proof with the incarnations of the expired replies. If the start of the history has expired, the backup exits unless the primary has the first segment of the log or of its last chain. It also checks if its last segment is damaged.

**Cost.** The backup also exits after a rollback or promotion that loses its whole log. A replica keeps 1,024 incarnations, and older tokens still only expire.

**Tests.** `feed`: `TestExpiredTokenOfAnotherHistoryIsDiverged`. The scenario `reinitialized-after-history-expired`.
