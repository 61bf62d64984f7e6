# A commit that was sent again without `repeatable` could get an error that advises a retry

**Found by** an independent reviewer (a model), on the documented guarantees.

**Symptom.** The second call got `THROTTLED` although the first had committed. A caller that then started a new attempt applied the transaction twice.

**Cause.** An error described only its own call, unless the caller had opted in. A proxy or a gRPC retry policy resends a call without the application's knowledge.

**Fix.** The unary `Commit`, over gRPC and HTTP, treats every request with an ID as `repeatable`.

In a `Batch` stream, the absent flag stays the caller's declaration of a first transmission. Only the caller can repeat one request of a stream, and the released Go clients never do. For them the new default would have turned each shed request into an unknown outcome and a replicated abort record. Without an ID, a resent request is identical to a new one, so no server can tell them apart.

Refusals of unread requests needed [a second fix](resent-large-commit-is-throttled.md).

**Cost.** A refused unary commit takes a resolution, and gets `OUTCOME_UNKNOWN` from an overloaded node or the wrong site.

**Tests.** Scenario `resent-commit-is-refused`.
