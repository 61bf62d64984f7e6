"""The error types, and their conversion from gRPC failures."""

import contextlib

import grpc
from google.protobuf.message import DecodeError
from grpc_status import rpc_status

from ._proto import kv_pb2 as pb


class PlimsollError(Exception):
    """The base of all errors. Each except OutcomeUnknownError means that nothing was written."""

    def __init__(self, message: str, key: bytes = b"") -> None:
        super().__init__(f"{message} (key {key[:128]!r})" if key else message)
        self.key = key


class ConflictError(PlimsollError):
    """Concurrent transactions won every attempt."""


class ConditionFailedError(PlimsollError):
    """A condition, or the bounds of an add, did not hold for key."""


class ThrottledError(PlimsollError):
    """Overload, standby lag, low disk space or a full lock queue outlasted the timeout."""


class SnapshotExpiredError(PlimsollError):
    """The read point is too old, or of another timeline."""


class LimitExceededError(PlimsollError):
    """A key, value or transaction is too large."""


class InvalidArgumentError(PlimsollError):
    """The request is malformed, or an add met a non-integer or overflowed."""


class UnavailableError(PlimsollError):
    """No node served the request within the timeout."""


class PermissionDeniedError(PlimsollError):
    """Credentials are missing, or their role is too low."""


class ImmutableError(PermissionDeniedError):
    """The row of key is within the immutable period of its prefix."""


class HistoryExpiredError(PlimsollError):
    """The position of a feed is older than the change history."""


class HistoryDivergedError(PlimsollError):
    """A feed's position, or an earlier standby read, was lost. A nonzero fork_timestamp is the last one kept."""

    fork_timestamp = 0


class StandbyBehindError(PlimsollError):
    """The standby's state may be older than the max_age of the read."""


class ClosedError(PlimsollError):
    """The Client, Snapshot or Transaction has ended, or this process was forked from one that had used a Client."""


class OutcomeUnknownError(PlimsollError):
    """The transaction may or may not have committed. transaction_id is empty if its upload was too slow to have one."""

    transaction_id = b""


class CommitInterruptedError(OutcomeUnknownError, KeyboardInterrupt):
    """A KeyboardInterrupt arrived while a commit was in flight."""


class CommitExitError(OutcomeUnknownError, SystemExit):
    """A signal handler called sys.exit while a commit was in flight. code is that call's."""


_ERROR_TYPES: dict[int, type[PlimsollError]] = {
    pb.Error.CONFLICT: ConflictError,
    pb.Error.CONDITION_FAILED: ConditionFailedError,
    pb.Error.THROTTLED: ThrottledError,
    pb.Error.SNAPSHOT_EXPIRED: SnapshotExpiredError,
    pb.Error.LIMIT_EXCEEDED: LimitExceededError,
    pb.Error.INVALID_ARGUMENT: InvalidArgumentError,
    pb.Error.UNAVAILABLE: UnavailableError,
    pb.Error.WRONG_SITE: UnavailableError,
    pb.Error.PERMISSION_DENIED: PermissionDeniedError,
    pb.Error.UNAUTHENTICATED: PermissionDeniedError,
    pb.Error.HISTORY_EXPIRED: HistoryExpiredError,
    pb.Error.HISTORY_DIVERGED: HistoryDivergedError,
    pb.Error.STANDBY_BEHIND: StandbyBehindError,
}


class CallError(Exception):
    """One failed gRPC call. detail is empty if no reply arrived."""

    def __init__(self, address: str, cause: Exception) -> None:
        super().__init__(address)
        self.detail = pb.Error()
        message, is_denied = str(cause), False
        self.has_lost_connection = False
        if isinstance(cause, grpc.Call):
            message = cause.details()
            is_denied = cause.code() in (grpc.StatusCode.UNAUTHENTICATED, grpc.StatusCode.PERMISSION_DENIED)
            # A call that was cancelled here can keep the trailer of another status, which counts as no reply.
            with contextlib.suppress(ValueError, DecodeError):
                status = rpc_status.from_call(cause)
                for packed in status.details if status else ():
                    packed.Unpack(self.detail)
            self.has_lost_connection = cause.code() == grpc.StatusCode.UNAVAILABLE and not self.detail.code
        error_type = _ERROR_TYPES.get(self.detail.code, PermissionDeniedError if is_denied else UnavailableError)
        if self.detail.immutable:
            error_type = ImmutableError
        self.error = error_type(self.detail.message or f"node {address}: {message}", self.detail.key)
        if isinstance(self.error, HistoryDivergedError):
            self.error.fork_timestamp = self.detail.fork_timestamp

    @property
    def is_definite(self) -> bool:
        """Whether this call is known to have written nothing."""
        return self.detail.code in _ERROR_TYPES or self.detail.not_prepared
