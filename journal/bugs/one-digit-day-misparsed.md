# `2020-01-1T09:30:00Z` was accepted, and meant January 10

**Found by** an independent tester (a model), on reports and messages.

**Symptom.** The hour's first digit joined the day, in `restore`, `undo` and `watch`.

**Cause.** The parser removed the separator before it parsed the date.

**Fix.** The date is cut off first, and a day of one digit is refused.

**Cost.** None.

**Tests.** `cli`: `TestTimeFlagAcceptsUnambiguousTimes`.
