"""Advisory locks. They only order the writers of a key: safety rests on validation at the commit."""

import contextlib
import secrets
from collections.abc import Collection, Iterable, Sequence

from ._errors import CallError, PlimsollError
from ._pool import Pool
from ._proto import kv_pb2 as pb
from ._reader import MAX_KEYS_PER_GET, Reader
from ._types import Range, Row, encode_range

_MAX_RANGE_COUNT = 16
# After this many conflicts, an update locks all that it has read, so that it cannot starve.
_WIDENING_CONFLICT_COUNT = 3
_MAX_WAIT_MS = 2000
_MAX_HOLD_MS = 5000
# An unreleased lock expires after as many seconds.
_RELEASE_TIMEOUT = 0.5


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
        self.keys = list(dict.fromkeys([*self.keys, *keys]))[:MAX_KEYS_PER_GET]

    def acquire_and_read(self, reader: Reader, other_keys: Iterable[bytes]) -> dict[bytes, Row | None]:
        """Queue for all locks, and return the rows of the locked keys and of other_keys."""
        self.owner = self.owner or secrets.randbits(64) | 1
        keys = list(dict.fromkeys([*self.keys, *other_keys]))
        request = pb.GetRequest(
            lock_owner=self.owner,
            lock_priority=self.priority,
            lock_ranges=map(encode_range, self.ranges),
            lock_hold_ms=self._hold_ms,
            unlocked_key_count=min(len(keys), MAX_KEYS_PER_GET) - len(self.keys),
            # Half of the remaining time is left for the rest of the transaction.
            max_lock_wait_ms=max(1, min(int(reader.retrier.get_remaining_time() * 1000 / 2), _MAX_WAIT_MS)),
        )
        rows = reader.get_rows(keys, request)
        self.priority = request.lock_priority
        return dict(zip(keys, rows, strict=True))

    def record_conflict(
        self, key: bytes, is_overwritten: bool, read_keys: Collection[bytes], ranges: Sequence[Range], duration: float
    ) -> None:
        """Extend the locks after an attempt that ran for duration seconds has had a conflict on key."""
        self._conflict_count += 1
        self._hold_ms = min(int(2 * duration * 1000), _MAX_HOLD_MS)
        locks_all = self._conflict_count >= _WIDENING_CONFLICT_COUNT
        self.add_keys(read_key for read_key in read_keys if read_key == key)
        if locks_all:
            self.add_keys(read_keys)
        if self._conflict_count > 1:
            if is_overwritten:
                # Cross-shard commits that overwrite one key abort each other even if they have not read it.
                self.add_keys([key])
            contended = [key_range for key_range in ranges if key in key_range]
            self.ranges = list(dict.fromkeys([*contended, *self.ranges, *(ranges if locks_all else ())]))[
                :_MAX_RANGE_COUNT
            ]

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
