# `apply --dry-run` ignored the bounds of `Add`s after the first page

**Found by** an independent tester (a model), on reconciliation.

**Symptom.** The dry run listed no refusal, and the real command refused a debit.

**Cause.** A later request did not know what the earlier ones would have written.

**Fix.** Each response has the previewed state of its keys, and the command sends that with the later requests that write them. The rule for inserts uses it too.

**Cost.** The command keeps one record per written key.

**Test.** `reconcile`: `TestDryRunCarriesRowsAcrossPages`.
