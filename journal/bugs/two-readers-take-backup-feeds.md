# Two callers with the role `read` took all feeds, and stopped an administrator's continuous backup

**Found by** an independent tester (a model), on the fixes to credentials and limits.

**Symptom.** `backup --continuous` was throttled for 40 s, and wrote no base.

**Cause.** The reserve of 1/16 was rounded down to 0 for a limit below 16.

**Fix.** The reserve is at least 2.

**Cost.** None, because [the limit has grown](one-application-loses-feeds.md).

**Tests.** `server`: `TestOneCallerGetsEightFeedsAndTheAdministratorTwoMore`.
