package client

// Only a commit proves that the pending writes which an attempt has read were
// committed (Config.ReadPendingWrites). Any other result of such an attempt is
// discarded, and the transaction is retried without pending writes.

func newUnprovenReadError() *Error {
	return newError(ErrConflict, "the transaction read a commit in progress and did not commit")
}

// dependsOnReads reports whether e refuses a commit for its content, which a pending write may have determined.
func (e *Error) dependsOnReads() bool {
	return e.is(ErrConditionFailed) || e.is(ErrInvalidArgument) || e.is(ErrLimitExceeded) || e.is(ErrPermissionDenied)
}
