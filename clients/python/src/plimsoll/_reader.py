"""Reads at one read point."""

import bisect
import contextlib
import itertools
import math
import threading
from collections.abc import Iterator, Sequence

from ._errors import (
    CallError,
    ConflictError,
    HistoryDivergedError,
    InvalidArgumentError,
    PlimsollError,
    SnapshotExpiredError,
    UnavailableError,
)
from ._pool import Pool
from ._proto import kv_pb2 as pb
from ._retry import Retrier, clamp_duration
from ._types import Range, ReadPoint, Row, encode_range
from ._writes import check_key

# As the max_age of a standby read, this accepts a state of any age.
ANY_AGE = math.inf
_MAX_KEYS_PER_GET = 10_000
_MAX_KEY_BYTES_PER_GET = 4 << 20
EPOCH_SHIFT = 16
_PAGE_ROW_COUNT = 1000

type _Request = pb.BeginRequest | pb.GetRequest | pb.ScanRequest | pb.PinSnapshotRequest


def take_key_chunk(keys: Sequence[bytes], start: int = 0) -> Sequence[bytes]:
    """Return as many of keys, from the index start, as one Get may have."""
    chunk = keys[start : start + _MAX_KEYS_PER_GET]
    return chunk[: bisect.bisect(list(itertools.accumulate(map(len, chunk))), _MAX_KEY_BYTES_PER_GET)]


class StandbyFloor:
    """The highest standby timestamp that a Client has read in each timeline. Its later reads are not below that."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._timestamps: dict[int, int] = {}
        # Set from a failed standby read until the primary is asked about the floor, which may be in a later call.
        self.needs_check = False

    def get_timestamps(self) -> dict[int, int]:
        with self._lock:
            return dict(self._timestamps)

    def record_point(self, point: pb.ReadPoint) -> None:
        with self._lock:
            self._timestamps[point.timeline] = max(point.timestamp, self._timestamps.get(point.timeline, 0))
            self.needs_check = False

    def remove_lost_timestamp(self, timeline: int, timestamp: int) -> HistoryDivergedError:
        """Return the error that reports the loss."""
        with self._lock:
            self._timestamps[timeline] = 0
        return HistoryDivergedError(
            f"the primary's disks were rolled back below the standby read at timestamp {timestamp}"
        )


class Reader:
    """Reads at the point that its first response fixes. With a floor, it reads the standby."""

    def __init__(
        self, pool: Pool, retrier: Retrier, floor: StandbyFloor | None = None, max_age: float | None = None
    ) -> None:
        self.pool = pool
        self.retrier = retrier
        self.point = pb.ReadPoint(standby=floor is not None)
        if max_age is not None and floor is None:
            raise InvalidArgumentError("max_age needs standby=True")
        if max_age == ANY_AGE:
            self.point.any_age = True
        elif max_age is not None:
            self.point.max_age_ms = math.ceil(clamp_duration("max_age", max_age) * 1000)
        # A commit that a standby read must include.
        self.minimum = ReadPoint(0, 0)
        # The reads of an update leave their wait for the standby to its end, where it holds no lock.
        self.defers_standby_wait = False
        self.has_unconfirmed_rows = False
        self._floor = floor
        self._checks_floor = False

    def fetch_read_point(self) -> ReadPoint:
        if not self.point.timestamp:
            self.send_request("Begin", pb.BeginRequest(), pb.BeginResponse)
        return ReadPoint(self.point.timestamp, self.point.timeline, self.point.age_ms / 1000)

    def get_rows(self, keys: Sequence[bytes], first_request: pb.GetRequest | None = None) -> list[Row | None]:
        """Read keys. first_request has the lock fields of the first call, and receives its lock_priority."""
        for key in keys:
            check_key(key)
        rows: list[Row | None] = []
        while len(rows) < len(keys) or first_request:
            request, first_request = first_request or pb.GetRequest(), None
            chunk = take_key_chunk(keys, len(rows))
            request.keys.extend(chunk)
            request.defers_standby_wait = self.defers_standby_wait
            response = self.send_request("Get", request, pb.GetResponse)
            self.has_unconfirmed_rows |= response.has_unconfirmed_rows
            request.lock_priority = response.lock_priority
            # A response with large values covers only a prefix of chunk.
            for key, value in zip(chunk, response.values, strict=False):
                rows.append(Row(key, value.value, value.version) if value.found else None)
        return rows

    def scan_rows(self, key_range: Range, limit: int | None, reverse: bool) -> Iterator[Row]:
        """Iterate over all of key_range. limit only sizes the first page."""
        if key_range.end and key_range.start == key_range.end:
            return
        request = pb.ScanRequest(
            range=encode_range(key_range), limit=min(limit or _PAGE_ROW_COUNT, _PAGE_ROW_COUNT), reverse=reverse
        )
        request.defers_standby_wait = self.defers_standby_wait
        while True:
            response = self.send_request("Scan", request, pb.ScanResponse)
            self.has_unconfirmed_rows |= response.has_unconfirmed_rows
            if response.reverse != reverse:
                raise InvalidArgumentError("the node's release has no reverse scans: finish the upgrade")
            yield from (Row(row.key, row.value, row.version) for row in response.rows)
            if not response.next_key:
                return
            request.limit = _PAGE_ROW_COUNT
            if reverse:
                request.range.end = response.next_key
            else:
                request.range.start = response.next_key

    def send_request[R: (pb.BeginResponse, pb.GetResponse, pb.ScanResponse, pb.PinSnapshotResponse)](
        self, method: str, request: _Request, response_type: type[R]
    ) -> R:
        """Fill in the read point of an idempotent request, and retry it until a node answers."""
        self.pool.check_open()
        floor = None if self.point.timestamp else self._floor
        minimums = floor.get_timestamps() if floor else {}
        route, retrier = None, self.retrier.create_request_retrier()
        if floor and floor.needs_check:
            self._check_lost_history(floor, minimums)
        while True:
            error: PlimsollError
            try:
                route = self.pool.select_route(self.point.standby, route)
                request.read_point.CopyFrom(self._build_point(route.timeline, minimums.get(route.timeline, 0)))
                response = route.connection.call_method(method, request, response_type, retrier.get_remaining_time())
            except CallError as failure:
                error = failure.error
                if isinstance(request, pb.GetRequest) and failure.detail.lock_priority:
                    request.lock_priority = failure.detail.lock_priority
            except UnavailableError as routing_error:
                error = routing_error
            else:
                point = response.read_point
                if point.timestamp >= minimums.get(point.timeline, 0):
                    if floor and minimums and point.timeline not in minimums and not self._checks_floor:
                        self._check_previous_floor(floor, *minimums.popitem())
                    self._adopt_point(point)
                    return response
                # The request named another timeline than the node's, so it did not carry this minimum.
                error = UnavailableError(f"the standby is below timestamp {minimums[point.timeline]}")
            needs_new_point = self.point.timestamp and isinstance(error, SnapshotExpiredError | ConflictError)
            if needs_new_point:
                raise error
            if self._floor and isinstance(error, UnavailableError):
                self._floor.needs_check = True
                self._check_lost_history(self._floor, minimums)
            retrier.wait_for_retry(error)

    def _build_point(self, timeline: int, floor_timestamp: int) -> pb.ReadPoint:
        if self.point.timestamp:
            return self.point
        if self.minimum.timestamp and self.minimum.timeline not in (0, timeline):
            # Only the node knows whether its timeline has inherited the commit.
            timeline, floor_timestamp = self.minimum.timeline, 0
        point = pb.ReadPoint(timeline=timeline, min_timestamp=max(self.minimum.timestamp, floor_timestamp))
        point.MergeFrom(self.point)
        return point

    def _adopt_point(self, point: pb.ReadPoint) -> None:
        if not self.point.timestamp:
            self.point.MergeFrom(point)
            if self._floor:
                self._floor.record_point(point)

    def _check_previous_floor(self, floor: StandbyFloor, timeline: int, timestamp: int) -> None:
        """Precede the first standby read on a timeline, and fail once if that lacks the floor of the previous one."""
        if not timestamp:
            return
        reader = Reader(self.pool, self.retrier, floor, ANY_AGE)
        reader.minimum, reader._checks_floor = ReadPoint(timestamp, timeline), True
        try:
            reader.fetch_read_point()
        except SnapshotExpiredError:
            raise floor.remove_lost_timestamp(timeline, timestamp) from None

    def _check_lost_history(self, floor: StandbyFloor, minimums: dict[int, int]) -> None:
        """Raise an error if the primary's history lacks the timestamp for which the standby is waiting."""
        with contextlib.suppress(UnavailableError):
            primary = self.pool.select_route(standby=False)
            request = pb.BeginRequest()
            required = self.point if self.point.timestamp else self.minimum
            # A standby cannot tell an abandoned timeline from a later one.
            if required.timestamp and required.timeline not in (0, primary.timeline):
                request.read_point.timeline = required.timeline
                request.read_point.min_timestamp = required.timestamp
            # A silent primary must leave time for the standby.
            timeout = self.retrier.get_remaining_time() / 2
            try:
                point = primary.connection.call_method("Begin", request, pb.BeginResponse, timeout).read_point
            except CallError as failure:
                if request.read_point.min_timestamp and isinstance(failure.error, SnapshotExpiredError):
                    raise failure.error from None
                return
            floor.needs_check = False
            minimum = minimums.get(point.timeline, 0)
            if point.timestamp >> EPOCH_SHIFT < minimum >> EPOCH_SHIFT:
                raise floor.remove_lost_timestamp(point.timeline, minimum)


def check_limit(limit: int | None) -> None:
    if limit is not None and limit < 1:
        raise InvalidArgumentError(f"limit is {limit}, but must be positive or None")
