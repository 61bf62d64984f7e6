"""The wait for the standby in a transaction that commits nothing."""

from ._errors import (
    CallError,
    InvalidArgumentError,
    OutcomeUnknownError,
    PlimsollError,
    SnapshotExpiredError,
    UnavailableError,
)
from ._pool import Pool
from ._proto import kv_pb2 as pb
from ._retry import Retrier
from ._types import Durability


def confirm_timeline(pool: Pool, timeline: int, retrier: Retrier) -> Durability:
    """Wait until the commits of timeline so far are durable. Raise SnapshotExpiredError if it has ended."""
    request = pb.CommitRequest(read_point=pb.ReadPoint(timeline=timeline), durability=pb.DURABILITY_STANDBY)
    route, retrier = None, retrier.create_request_retrier()
    while True:
        error: PlimsollError
        try:
            route = pool.select_route(standby=False, excluded=route)
            response = route.connection.call_method("Commit", request, pb.CommitResponse, retrier.get_remaining_time())
        except CallError as failure:
            error = UnavailableError(str(failure.error)) if not failure.is_definite else failure.error
        except UnavailableError as routing_error:
            error = routing_error
        else:
            return decode_durability(request, response)
        if isinstance(error, SnapshotExpiredError | InvalidArgumentError):
            raise error
        try:
            retrier.wait_for_retry(error)
        except PlimsollError as cause:
            raise OutcomeUnknownError(f"the standby has not confirmed what the transaction has read: {cause}") from None


def decode_durability(request: pb.CommitRequest, response: pb.CommitResponse) -> Durability:
    """Raise an error if a node of an earlier release has acknowledged request without the wait that it asks for."""
    if request.durability and not response.durability:
        raise OutcomeUnknownError("the transaction has committed, but the node's release cannot wait for the standby")
    return Durability(response.durability)
