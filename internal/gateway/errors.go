package gateway

import (
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func newError(code pb.Error_Code, format string, arguments ...any) *pb.Error {
	return &pb.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func newKeyError(code pb.Error_Code, key []byte, format string, arguments ...any) *pb.Error {
	err := newError(code, format, arguments...)
	err.Key = key
	return err
}

func newPermanentlyUnknownError(reason string) *pb.Error {
	return &pb.Error{Code: pb.Error_OUTCOME_UNKNOWN, Message: reason, Permanent: true}
}

// convertFailure returns the client error for a shard's failure, which may name a key.
func convertFailure(failure wire.Failure, key []byte) *pb.Error {
	code, message := pb.Error_CONFLICT, "a concurrent transaction or a leader change aborted the transaction"
	switch failure {
	case wire.Failure_FAILURE_WRONG_MODE:
		code, message = pb.Error_WRONG_SITE, "the site is changing its role or timeline"
	case wire.Failure_FAILURE_CONFLICT:
		message = "a concurrent transaction wrote or locked the key"
	case wire.Failure_FAILURE_CONDITION:
		code, message = pb.Error_CONDITION_FAILED, "a condition does not hold"
	case wire.Failure_FAILURE_OUT_OF_BOUNDS:
		code, message = pb.Error_CONDITION_FAILED, "the result of an ADD is outside its minimum and maximum"
	case wire.Failure_FAILURE_NOT_INTEGER:
		code, message = pb.Error_INVALID_ARGUMENT, "ADD on a value that is not a decimal 64-bit integer"
	case wire.Failure_FAILURE_OVERFLOW:
		code, message = pb.Error_INVALID_ARGUMENT, "ADD overflows a 64-bit integer"
	case wire.Failure_FAILURE_ID_IN_USE:
		code, message = pb.Error_INVALID_ARGUMENT,
			"transaction_id is in use by a different request; use a new ID for every attempt, and pass Resolve the request exactly as it was sent"
	case wire.Failure_FAILURE_EXPIRED:
		code, message = pb.Error_SNAPSHOT_EXPIRED, "the read point or transaction ID is too old"
	case wire.Failure_FAILURE_OVERLOADED:
		code, message = pb.Error_THROTTLED, "a shard is overloaded"
	case wire.Failure_FAILURE_LOCK_QUEUE_FULL:
		code, message = pb.Error_THROTTLED, "too many transactions are queued for the lock on a key"
	case wire.Failure_FAILURE_LOW_DISK_SPACE:
		code, message = pb.Error_THROTTLED, "a shard's node is low on disk space, in this site or in the standby"
	case wire.Failure_FAILURE_INDEX_LIMIT:
		code, message = pb.Error_LIMIT_EXCEEDED, "under an index, a key may have 3 KiB, a value 256 KiB and its indexed fields 512 bytes; "+
			"on one shard, a transaction may change 16 MiB of entries and 64 MiB of rows"
	case wire.Failure_FAILURE_IMMUTABLE:
		code, message = pb.Error_PERMISSION_DENIED, "the row is within the immutable period of its prefix, so it cannot be changed or deleted"
	}
	return &pb.Error{Code: code, Message: message, Key: key, Immutable: failure == wire.Failure_FAILURE_IMMUTABLE}
}
