package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// The kinds of Error, for errors.Is. After any error except ErrOutcomeUnknown,
// the transaction has written nothing and never will.
var (
	// ErrConflict reports that concurrent transactions won every attempt.
	ErrConflict = errors.New("transaction conflict")
	// ErrConditionFailed reports that a condition or the bounds of an Add did not hold for Error.Key.
	ErrConditionFailed = errors.New("condition failed")
	// ErrThrottled reports overload, standby lag or low disk space, or a full lock queue on Error.Key.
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
	// ErrImmutable reports that the row of Error.Key is within the immutable period of its prefix. It also matches ErrPermissionDenied.
	ErrImmutable = fmt.Errorf("%w", ErrPermissionDenied)
	// ErrHistoryExpired reports that the position of a Watch is older than the change history.
	ErrHistoryExpired = errors.New("change history expired")
	// ErrHistoryDiverged reports that the position of a Watch is above a fork or in another history.
	// A standby read returns it once if restored disks have lost the state of an earlier standby read of its Client.
	ErrHistoryDiverged = errors.New("change history diverged")
	// ErrStandbyBehind reports that the standby's state may be older than the maximum age of the read.
	ErrStandbyBehind = errors.New("standby is behind")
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
	// TransactionID is set with ErrOutcomeUnknown, unless the attempt had no ID.
	TransactionID TransactionID
	// Fork is set with ErrHistoryDiverged if the position of a Watch is above a fork. It is the last timestamp that was kept.
	// It is zero if a resume token does not prove that the earlier commits were kept too.
	Fork Timestamp
	// HasUnreachableSource is set with ErrHistoryExpired if a node that has not answered may still have the position.
	HasUnreachableSource bool
	// Cause is the context's error if the context ended the operation.
	Cause error

	// replyLost means that the node may have received the request, but did not answer.
	replyLost bool
	// permanent means that no Resolve can determine an unknown outcome.
	permanent bool
	// isAborted means that the transaction commits through no other node either.
	isAborted bool
	// exceedsByteRate is pb.Error.ByteRateExceeded.
	exceedsByteRate bool
	// isFinal means that the operation has already waited as long as a retry could.
	isFinal bool
	// keepsLocks means that the next attempt starts at once, with the advisory locks of this one.
	keepsLocks bool
	// lockPriority keeps the position of a retry in a full lock queue.
	lockPriority  uint64
	minRetryDelay time.Duration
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

func (e *Error) is(kind error) bool { return errors.Is(e.Kind, kind) }

// isDefinite reports whether the commit call that failed with e has written nothing.
func (e *Error) isDefinite() bool { return !e.replyLost && !e.is(ErrOutcomeUnknown) }

// isLockQueueFull tells the overload of one row from that of a node or site.
func (e *Error) isLockQueueFull() bool { return e.is(ErrThrottled) && len(e.Key) > 0 }

// asError converts e without creating a non-nil interface that holds a nil pointer.
func (e *Error) asError() error {
	if e == nil {
		return nil
	}
	return e
}

func newError(kind error, format string, arguments ...any) *Error {
	return &Error{Kind: kind, Message: fmt.Sprintf(format, arguments...)}
}

func newClientClosedError() *Error { return newError(ErrClosed, "the Client was closed") }

func newContextError(ctx context.Context) *Error {
	return &Error{Kind: ErrUnavailable, Message: "no response", Cause: ctx.Err()}
}

var kindOfCode = map[pb.Error_Code]error{
	pb.Error_CONFLICT:          ErrConflict,
	pb.Error_CONDITION_FAILED:  ErrConditionFailed,
	pb.Error_THROTTLED:         ErrThrottled,
	pb.Error_SNAPSHOT_EXPIRED:  ErrSnapshotExpired,
	pb.Error_LIMIT_EXCEEDED:    ErrLimitExceeded,
	pb.Error_OUTCOME_UNKNOWN:   ErrOutcomeUnknown,
	pb.Error_INVALID_ARGUMENT:  ErrInvalidArgument,
	pb.Error_UNAVAILABLE:       ErrUnavailable,
	pb.Error_WRONG_SITE:        ErrUnavailable,
	pb.Error_PERMISSION_DENIED: ErrPermissionDenied,
	pb.Error_UNAUTHENTICATED:   ErrPermissionDenied,
	pb.Error_HISTORY_EXPIRED:   ErrHistoryExpired,
	pb.Error_HISTORY_DIVERGED:  ErrHistoryDiverged,
	pb.Error_STANDBY_BEHIND:    ErrStandbyBehind,
}

func convertServerError(failure *pb.Error) *Error {
	kind, known := kindOfCode[failure.Code]
	if !known {
		// An unknown code says nothing about the outcome of a commit.
		return &Error{Kind: ErrUnavailable, Message: fmt.Sprintf("error code %d: %s", failure.Code, failure.Message), replyLost: true}
	}
	if failure.Immutable {
		kind = ErrImmutable
	}
	if failure.NotPrepared {
		// The client never repeats a commit, so it need not allow for an earlier call. It does resolve the other calls of an attempt.
		return &Error{Kind: ErrSnapshotExpired, Message: failure.Message}
	}
	return &Error{
		Kind: kind, Message: failure.Message, Key: bytes.Clone(failure.Key), Fork: Timestamp(failure.ForkTimestamp), HasUnreachableSource: failure.HasUnreachableSource,
		permanent: failure.Permanent, isAborted: failure.Aborted, lockPriority: failure.LockPriority, exceedsByteRate: failure.ByteRateExceeded,
	}
}

// convertStreamError describes the end of the stream to the node at address.
func convertStreamError(address string, err error) *Error {
	streamStatus := status.Convert(err)
	kind := ErrUnavailable
	if code := streamStatus.Code(); code == codes.Unauthenticated || code == codes.PermissionDenied {
		kind = ErrPermissionDenied
	}
	return newError(kind, "node %s: %s", address, streamStatus.Message())
}
