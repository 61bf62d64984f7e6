# An `Update` that stalled for over 30 s, or a `Put` just after a pause of the application, returned `ErrOutcomeUnknown` on a healthy cluster

**Found by** an independent tester (a model), on clients. Another, on recorded histories, found the stalled `Update` too.

**Symptom.** The request was sent once and never prepared, but the application was not allowed to repeat it.

**Cause.** The ID's epoch came from the first read, or from a response that had lain in the socket. The gateway resolves an expired ID in case it is a repeat, and the shards had forgotten that epoch.

**Fix.** The error has `not_prepared` if the ID had expired when the call arrived. The client never repeats a commit, so it retries with a new ID if every call of the attempt has written nothing.
Checking the age in the client would miss a pause between the check and the write to the socket. Trusting any single call would be wrong, because a paused gateway can find its own commit forgotten.

**Cost.** One field, which earlier clients ignore.

**Tests.** `gateway`: `TestOnlyACallWithoutPreparesSaysSoOfAForgottenTransaction`. `client`: `TestCommitThatExpiredBeforeItArrivedIsRetried`.
