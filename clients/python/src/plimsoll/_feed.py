"""The change feed."""

import contextlib
from collections.abc import Generator
from dataclasses import dataclass, field
from typing import Literal

from ._errors import (
    CallError,
    HistoryDivergedError,
    HistoryExpiredError,
    PlimsollError,
    ThrottledError,
    UnavailableError,
)
from ._pool import Pool
from ._proto import feed_pb2
from ._proto import kv_pb2 as pb
from ._reader import EPOCH_SHIFT
from ._retry import Retrier

type MutationKind = Literal["put", "delete", "add"]

_MUTATION_KINDS: dict[int, MutationKind] = {
    pb.Mutation.PUT: "put",
    pb.Mutation.DELETE: "delete",
    pb.Mutation.ADD: "add",
}
# A resume token ends with a timestamp and a transaction ID.
_TOKEN_POSITION_BYTES = 24
# The attempts that the other site gets after one site has refused the position.
_FALLBACK_ATTEMPT_COUNT = 3


@dataclass(frozen=True, slots=True)
class Mutation:
    """A committed write to one key. value is set for a put, and amount for an add."""

    kind: MutationKind
    key: bytes
    value: bytes
    amount: int


@dataclass(frozen=True, slots=True)
class CommittedTransaction:
    """A transaction of the feed. wall_time_ns is advisory. resume_token continues the feed after it."""

    timestamp: int
    transaction_id: bytes
    wall_time_ns: int
    mutations: list[Mutation]
    resume_token: bytes = field(repr=False)


@dataclass(frozen=True, slots=True)
class ChangeBatch:
    """A part of the feed, possibly empty. Every transaction up to resolved_timestamp is in it or precedes it."""

    transactions: list[CommittedTransaction]
    resolved_timestamp: int
    timeline: int
    resume_token: bytes


def watch_changes(
    pool: Pool, request: feed_pb2.WatchRequest, prefers_standby: bool, timeout: float
) -> Generator[ChangeBatch]:
    """Fix the start at once. A generator's body would run only at the first iteration step."""
    pool.check_open()
    _fix_start(pool, request)
    return _read_batches(pool, request, prefers_standby, timeout)


def _read_batches(
    pool: Pool, request: feed_pb2.WatchRequest, prefers_standby: bool, timeout: float
) -> Generator[ChangeBatch]:
    retrier: Retrier | None = None
    route = None
    standby, has_started, was_refused = prefers_standby, False, False
    failure_count = fallback_count = 0
    while True:
        error: PlimsollError
        try:
            pool.check_open()
            if not pool.list_routes(standby):
                standby = not standby
            route = pool.select_route(standby, route)
            with contextlib.closing(route.connection.stream_feed(request)) as responses:
                for index, response in enumerate(responses):
                    if pool.is_superseded(route.timeline):
                        # A replaced primary whose lag limit is lifted never stalls.
                        raise UnavailableError(f"the timeline of node {route.connection.address} is superseded")
                    is_repeated = has_started and response.resume_token == request.resume_token
                    # Every stream starts by naming its position, even if the next batch never crosses the link.
                    if response.stalled or (response.resume_token and (index or not is_repeated)):
                        retrier = None
                    if response.stalled:
                        raise UnavailableError(f"the feed of node {route.connection.address} has stalled")
                    if response.resume_token and not is_repeated:
                        request.resume_token = response.resume_token
                        request.timeline = request.after_timestamp = request.start_wall_time = 0
                        request.allows_earlier_start = False
                        has_started, was_refused, failure_count, fallback_count = True, False, 0, 0
                        yield _decode_batch(response)
                        pool.check_open()
            return
        except CallError as failure:
            error = failure.error
        except UnavailableError as routing_error:
            error = routing_error
        # The sites keep different lengths of history, and a standby may be about to roll back.
        may_other_site_serve = isinstance(error, HistoryExpiredError) or (
            isinstance(error, HistoryDivergedError) and standby
        )
        if may_other_site_serve and not was_refused:
            standby, was_refused, fallback_count = not standby, True, _FALLBACK_ATTEMPT_COUNT
            continue
        retrier = retrier or Retrier(timeout)
        retrier.wait_for_retry(error)
        if was_refused and isinstance(error, ThrottledError):
            # This site may have the position, and a second refusal of the other would be final.
            continue
        failure_count, fallback_count = failure_count + 1, fallback_count - 1
        if fallback_count <= 0:
            # The preferred site gets two attempts of every three.
            standby = prefers_standby != (failure_count % 3 == 2)


def _fix_start(pool: Pool, request: feed_pb2.WatchRequest) -> None:
    """Give a request without a start the newest known epoch. Otherwise each attempt would start later than the last."""
    if request.resume_token or request.timeline or request.after_timestamp or request.start_wall_time:
        return
    if not (route := pool.last_contact):
        raise UnavailableError(
            "the feed has no start, because no node has served since the client opened: "
            "watch again later, or pass a start"
        )
    request.timeline, request.after_timestamp = route.timeline, route.topology.epoch << EPOCH_SHIFT
    request.allows_earlier_start = True


def _decode_batch(response: feed_pb2.WatchResponse) -> ChangeBatch:
    transactions = []
    for source in response.transactions:
        token = response.resume_token[:-_TOKEN_POSITION_BYTES] + source.timestamp.to_bytes(8, "big") + source.id
        if source.next_fingerprint:
            token = b"\x02" + token[1:] + source.next_fingerprint.to_bytes(8, "big")
        mutations = list(map(decode_mutation, source.mutations))
        transactions.append(CommittedTransaction(source.timestamp, source.id, source.wall_time, mutations, token))
    return ChangeBatch(transactions, response.resolved_timestamp, response.timeline, response.resume_token)


def decode_mutation(mutation: pb.Mutation) -> Mutation:
    return Mutation(_MUTATION_KINDS[mutation.kind], mutation.key, mutation.value, mutation.amount)
