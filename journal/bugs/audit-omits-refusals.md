# Refusals after the authentication had no audit record

**Found by** an independent tester (a model), on access control.

**How it showed.** A lookup of another team's lost transaction, and a call with another deployment's ID, were denied without a record.

**Cause.** Only the authentication recorded refusals.

**Fix.** An `Admin` call that ends without a record, and was refused for its credentials, its arguments or a limit, gets one where it returns, on gRPC and HTTP. That has the arguments if the node has read them.

**Test.** The scenario `audit-omits-refusals`, and `TestRefusalsAfterTheAuthenticationAreRecordedOnce`.
