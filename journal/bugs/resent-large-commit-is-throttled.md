# A node that refused a resent commit unread advised a new attempt.

- **Found by** an independent tester (a model), on resent commits. A committed request of 100 kB got `THROTTLED` when it was sent again beside 100 uploads of 4 MB.
- **Cause:** refusals for lack of request memory or call slots preceded decoding, so [the rule for commits with an ID](resent-commit-is-refused.md) did not apply.
- **Fix:** the node scans a refused commit in constant memory for `transaction_id`, or for `repeatable` in a `Batch`, and answers `OUTCOME_UNKNOWN` if it finds the field. This covers gRPC and HTTP.
  A stopping node and a full mailbox answer alike. A request that only this release rejects is resolved first, because an older node may have committed it.
- **Cost:** a refused unary commit without an ID is read to its end. If the scan cannot finish, it gets `OUTCOME_UNKNOWN` although it wrote nothing. Calls without a slot have 1,024 concurrent scans of 5 s.
- **Tests:** the scenario `resent-large-commit-is-throttled`, `resentcommit_test.go` and `jsoncommit_test.go` in `internal/server`.
