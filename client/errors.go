package client

import (
	"errors"
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// The kinds of Error, for errors.Is. After any error except ErrOutcomeUnknown,
// the transaction has written nothing and never will.
var (
	// ErrConflict reports that concurrent transactions won every attempt.
	ErrConflict = errors.New("transaction conflict")
	// ErrConditionFailed reports that a condition or the bounds of an Add did not hold for Error.Key.
	ErrConditionFailed = errors.New("condition failed")
	// ErrThrottled reports overload, standby lag or low disk space.
	ErrThrottled = errors.New("throttled")
	// ErrSnapshotExpired reports a read point that is too old or of another timeline.
	ErrSnapshotExpired = errors.New("snapshot expired")
	// ErrLimitExceeded reports input that is larger than one of the Max constants.
	ErrLimitExceeded = errors.New("limit exceeded")
	// ErrOutcomeUnknown reports that the transaction Error.TransactionID may or may not have committed.
	ErrOutcomeUnknown = errors.New("transaction outcome unknown")
	// ErrInvalidArgument reports a malformed request, or an Add on a non-integer or with an overflow.
	ErrInvalidArgument = errors.New("invalid argument")
	// ErrUnavailable reports that no node could serve the request.
	ErrUnavailable = errors.New("unavailable")
	// ErrPermissionDenied reports missing or insufficient credentials.
	ErrPermissionDenied = errors.New("permission denied")
	// ErrClosed reports use of a Client, Snapshot or Txn after its end.
	ErrClosed = errors.New("closed")
)

// Error is the type of the errors that this package creates.
type Error struct {
	// Kind is one of the Err variables.
	Kind    error
	Message string
	// Key is the key that caused the error, if there is one.
	Key []byte
	// TransactionID is set with ErrOutcomeUnknown.
	TransactionID TransactionID
	// Cause is the context's error if the context ended the operation.
	Cause error

	// code is the server's error code. It is zero if the error did not come from a server.
	code pb.Error_Code
	// permanent means that no Resolve can determine an unknown outcome.
	permanent bool
}

func (e *Error) Error() string {
	const maxKeyLength = 128
	text := e.Kind.Error()
	if e.Message != "" {
		text += ": " + e.Message
	}
	if len(e.Key) > 0 {
		text += fmt.Sprintf(" (key %.*q)", maxKeyLength, e.Key)
	}
	if e.TransactionID != (TransactionID{}) {
		text += fmt.Sprintf(" (transaction %s)", e.TransactionID)
	}
	if e.Cause != nil {
		text += ": " + e.Cause.Error()
	}
	return text
}

// Unwrap returns Kind and, if there is one, Cause.
func (e *Error) Unwrap() []error {
	if e.Cause == nil {
		return []error{e.Kind}
	}
	return []error{e.Kind, e.Cause}
}
