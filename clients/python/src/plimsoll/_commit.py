"""Takes one commit request to its outcome."""

import os
import time
from dataclasses import dataclass

from ._connection import LARGE_REQUEST_BYTES
from ._errors import (
    CallError,
    CommitExitError,
    CommitInterruptedError,
    InvalidArgumentError,
    OutcomeUnknownError,
    PlimsollError,
    SnapshotExpiredError,
    UnavailableError,
)
from ._pool import Pool, Route
from ._proto import kv_pb2 as pb
from ._reader import EPOCH_SHIFT
from ._retry import Retrier

# An ID is valid for 10 s, and its epoch may be a few seconds old when the upload starts.
_SLOW_UPLOAD_DURATION = 3.0


def generate_transaction_id(timestamp: int) -> bytes:
    return (timestamp >> EPOCH_SHIFT).to_bytes(6, "big") + os.urandom(10)


@dataclass(slots=True)
class SentCommit:
    """may_have_committed is set from the sending of a commit until its definite refusal."""

    may_have_committed: bool = False
    transaction_id: bytes = b""
    # An ID has expired during its upload. Later attempts without reads let the node assign one.
    is_upload_slow: bool = False
    has_expired_late: bool = False

    def describe_failure(self, cause: BaseException) -> OutcomeUnknownError:
        """Return the error in place of cause, which a signal handler may have raised to end the program."""
        message = f"the outcome of transaction {self.transaction_id.hex() or 'without an ID'} is unknown: {cause!r}"
        unknown = OutcomeUnknownError(message)
        if isinstance(cause, KeyboardInterrupt):
            unknown = CommitInterruptedError(message)
        elif isinstance(cause, SystemExit):
            unknown = CommitExitError(message)
            unknown.code = cause.code
        unknown.transaction_id = self.transaction_id
        return unknown


def send_commit(pool: Pool, request: pb.CommitRequest, retrier: Retrier, sent: SentCommit) -> pb.CommitResponse:
    """After an error, request never commits unless sent.may_have_committed is set."""
    route = pool.select_route(standby=False)
    if not retrier.get_remaining_time():
        raise UnavailableError("the timeout ended before the commit was sent")
    if pool.is_superseded(request.read_point.timeline):
        raise SnapshotExpiredError("the primary site changed before the commit was sent")
    start_time = time.monotonic()
    sent.transaction_id, sent.may_have_committed = request.transaction_id, True
    outcome = _repeat_until_final(pool, route, request, retrier.create_request_retrier())
    if isinstance(outcome, PlimsollError):
        sent.may_have_committed = False
        if isinstance(outcome, SnapshotExpiredError) and time.monotonic() - start_time >= _SLOW_UPLOAD_DURATION:
            # A small request may have waited behind others. One delay may also be a pause of the process.
            sent.is_upload_slow = sent.has_expired_late or request.ByteSize() >= LARGE_REQUEST_BYTES
            sent.has_expired_late = True
        raise outcome
    return outcome


def _repeat_until_final(
    pool: Pool, route: Route, request: pb.CommitRequest, retrier: Retrier
) -> pb.CommitResponse | PlimsollError:
    """Return the response or a definite refusal. An exception leaves the outcome unknown."""
    are_all_definite = True
    while True:
        try:
            return route.connection.call_method("Commit", request, pb.CommitResponse, retrier.get_remaining_time())
        except CallError as failure:
            # A call whose reply was lost may still commit after a later call was refused, unless that has aborted it.
            are_all_definite = are_all_definite and failure.is_definite
            if are_all_definite and failure.detail.not_prepared:
                return SnapshotExpiredError(failure.detail.message)
            if are_all_definite and _is_unknown_range_delete(request, failure.detail):
                return InvalidArgumentError("the node's release has no range deletes: finish the upgrade")
            if are_all_definite or failure.detail.aborted:
                return failure.error
            # Without an ID, a second call would be a second transaction.
            if failure.detail.permanent or not request.transaction_id:
                raise failure.error from None
            retrier.wait_for_retry(failure.error)
        route = _wait_for_route(pool, route, retrier)


def _is_unknown_range_delete(request: pb.CommitRequest, error: pb.Error) -> bool:
    """A node below deployment version 4 takes a range delete for a mutation with an empty key."""
    return (
        error.message == "a key is empty"
        and all(mutation.key or mutation.HasField("range") for mutation in request.mutations)
        and all(condition.key for condition in request.conditions)
    )


def _wait_for_route(pool: Pool, excluded: Route, retrier: Retrier) -> Route:
    while True:
        try:
            return pool.select_route(standby=False, excluded=excluded)
        except UnavailableError as error:
            retrier.wait_for_retry(error)
