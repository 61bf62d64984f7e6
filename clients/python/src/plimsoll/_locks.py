"""Advisory locks. They only order the writers of a key: safety rests on validation at the commit."""

import contextlib
import itertools
import os.path
import secrets
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

from ._errors import CallError, PlimsollError
from ._pool import Pool
from ._proto import kv_pb2 as pb
from ._reader import Reader, take_key_chunk
from ._types import Range, Row, encode_range

_MAX_RANGE_COUNT = 16
# After this many conflicts, an update locks all that it has read, so that it cannot starve.
_WIDENING_CONFLICT_COUNT = 3
_MAX_WAIT_MS = 2000
_MAX_HOLD_MS = 5000
# An unreleased lock expires after as many seconds.
_RELEASE_TIMEOUT = 0.5


class ValidatedRange(NamedTuple):
    """A scanned or deleted range. A commit validates observed, which is a part of requested."""

    requested: Range
    observed: Range


class Locks:
    """The keys and ranges that any attempt of one update has locked. A retry locks them before its first read."""

    def __init__(self) -> None:
        self.owner = 0
        self.keys: list[bytes] = []
        self.ranges: list[Range] = []
        self.priority = 0
        self._conflict_count = 0
        self._hold_ms = 0

    def add_keys(self, keys: Iterable[bytes]) -> None:
        self.keys = list(take_key_chunk(list(dict.fromkeys([*self.keys, *keys]))))

    def acquire_and_read(self, reader: Reader, other_keys: Iterable[bytes]) -> dict[bytes, Row | None]:
        """Queue for all locks, and return the rows of the locked keys and of other_keys."""
        self.owner = self.owner or secrets.randbits(64) | 1
        keys = list(dict.fromkeys([*self.keys, *other_keys]))
        request = pb.GetRequest(
            lock_owner=self.owner,
            lock_priority=self.priority,
            lock_ranges=map(encode_range, self.ranges),
            lock_hold_ms=self._hold_ms,
            unlocked_key_count=len(take_key_chunk(keys)) - len(self.keys),
            # Half of the remaining time is left for the rest of the transaction.
            max_lock_wait_ms=max(1, min(int(reader.retrier.get_remaining_time() * 1000 / 2), _MAX_WAIT_MS)),
        )
        rows = reader.get_rows(keys, request)
        self.priority = request.lock_priority
        return dict(zip(keys, rows, strict=True))

    def record_conflict(
        self,
        key: bytes,
        is_overwritten: bool,
        read_keys: Collection[bytes],
        ranges: Sequence[ValidatedRange],
        duration: float,
    ) -> None:
        """Extend the locks after an attempt that ran for duration seconds has had a conflict on key."""
        self._conflict_count += 1
        self._hold_ms = min(int(2 * duration * 1000), _MAX_HOLD_MS)
        self.add_keys(read_key for read_key in read_keys if read_key == key)
        if self._conflict_count == 1:
            return
        if is_overwritten:
            # Cross-shard commits that overwrite one key abort each other even if they have not read it.
            self.add_keys([key])
        if self._conflict_count >= _WIDENING_CONFLICT_COUNT:
            self.add_keys(read_keys)
            # The observed part of a scan may move with every attempt, as at the head of a queue.
            added = [validated.requested for validated in ranges]
        else:
            added = [validated.observed for validated in ranges if key in validated.observed]
        self.ranges = merge_ranges([*self.ranges, *added])

    def release(self, pool: Pool, released_keys: Collection[bytes] = ()) -> None:
        """Unlock all but released_keys. Later locks get a new owner, because they may overtake this request."""
        owner, self.owner = self.owner, 0
        keys = [key for key in self.keys if key not in released_keys]
        if owner and (keys or self.ranges):
            request = pb.GetRequest(
                keys=keys, lock_ranges=map(encode_range, self.ranges), lock_owner=owner, unlock=True
            )
            with contextlib.suppress(CallError, PlimsollError):
                pool.select_route(standby=False).connection.call_method(
                    "Get", request, pb.GetResponse, _RELEASE_TIMEOUT
                )


def merge_ranges(ranges: Iterable[Range]) -> list[Range]:
    """Return at most _MAX_RANGE_COUNT ranges that cover ranges. Neighbors with long common prefixes merge first."""
    ordered = sorted(set(ranges), key=lambda key_range: key_range.start)
    disjoint = ordered[:1]
    for key_range in ordered[1:]:
        if key_range.start not in (last := disjoint[-1]):
            disjoint.append(key_range)
        elif last.end:
            disjoint[-1] = Range(last.start, key_range.end and max(last.end, key_range.end))
    gaps = sorted(
        range(1, len(disjoint)),
        key=lambda index: len(os.path.commonprefix([disjoint[index - 1].start, disjoint[index].start])),
    )
    bounds = [0, *sorted(gaps[: _MAX_RANGE_COUNT - 1]), len(disjoint)] if disjoint else []
    return [Range(disjoint[start].start, disjoint[end - 1].end) for start, end in itertools.pairwise(bounds)]
