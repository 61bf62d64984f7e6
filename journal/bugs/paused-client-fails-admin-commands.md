# A client's unread responses failed the operator's commands

**Found by** an independent tester (a model), on the new limits of callers. No release has it.

**How it showed.** Without TLS, beside 20 streams that read no responses, `audit`, `snapshot list` and `verify` failed with "too many response bytes are waiting to be read".

**Cause.** Responses of `Admin` took from the same share as those of `KeyValue`.

**Fix.** They have a budget of their own, in which lookups of lost transactions have a separate share.

**Test.** `TestUnreadResponsesDoNotFailTheirCallersAdminCalls`. The scenario `unread-lookups-exceed-memory` checks the bound.
