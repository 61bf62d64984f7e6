"""One attempt of a transaction."""

import inspect
import itertools
from collections.abc import Callable, Iterable, Iterator

from ._commit import SentCommit, generate_transaction_id, send_commit
from ._durability import confirm_timeline, decode_durability
from ._errors import ClosedError, ConflictError, InvalidArgumentError, SnapshotExpiredError
from ._locks import Locks, ValidatedRange
from ._overlay import Overlay
from ._reader import EPOCH_SHIFT, Reader, check_limit
from ._types import Durability, Range, ReadPoint, Result, Row, encode_range
from ._writes import WriteBuffer, check_key, check_transaction_size

# The most keys that a locking read reads again in order to move the snapshot.
_MAX_REFRESHED_KEY_COUNT = 64


class Transaction(WriteBuffer):
    """Reads observe one snapshot and the transaction's own writes, which are buffered until the commit.

    The first error fails the attempt, even if the function catches it. A Transaction is not thread-safe,
    and is valid only until its function returns.
    """

    def __init__(self, reader: Reader, locks: Locks | None) -> None:
        super().__init__()
        self._reader = reader
        reader.defers_standby_wait = locks is not None
        # What the reads have got, if the attempt commits nothing.
        self._read_durability = Durability.DEFAULT
        # None in a read-only transaction.
        self._locks = locks
        self._overlay = Overlay()
        self._read_versions: dict[bytes, int] = {}
        self._scanned_ranges: list[Range] = []
        # The part of each of _scanned_ranges, by index, that the function has observed.
        self._observed_ranges: dict[int, Range] = {}
        # Tells this attempt's errors from those that the function got elsewhere, which are not retried.
        self._has_application_error = False
        # Whether the function itself, and not only the locks of its commit, has used a snapshot.
        self._has_read_point = False

    def get(self, key: bytes) -> bytes | None:
        """Return the value of key, or None if it is absent."""
        row = self.get_many([key])[0]
        return row.value if row else None

    def get_many(self, keys: Iterable[bytes]) -> list[Row | None]:
        """Read keys in one round trip. The rows are in the order of keys, with None for an absent one."""
        return self._read_keys(list(keys), lock=False)

    def get_for_update(self, key: bytes) -> bytes | None:
        """Like get, after queueing for a lock on key, so that the writers of a hot row do not conflict."""
        row = self.get_many_for_update([key])[0]
        return row.value if row else None

    def get_many_for_update(self, keys: Iterable[bytes]) -> list[Row | None]:
        """Like get_many, after queueing for locks on keys. A transaction locks at most 10,000 keys."""
        return self._read_keys(list(keys), lock=True)

    def scan(self, key_range: Range, *, limit: int | None = None, reverse: bool = False) -> Iterator[Row]:
        """Iterate over key_range in key order. The part that the iteration covers is protected against phantoms."""
        with self._first_error:
            check_limit(limit)
            if self._locks and key_range.shard is not None:
                raise InvalidArgumentError("a range of one shard can only be scanned in a view or a snapshot")
            self._acquire_earlier_locks()
            self._overlay.index_mutations(self._request.mutations)
            index = len(self._scanned_ranges)
            self._scanned_ranges.append(key_range)
            rows = self._overlay.merge_rows(self._reader.scan_rows(key_range, limit, reverse), key_range, reverse)
            for row_count, row in enumerate(rows, 1):
                self._observed_ranges[index] = (
                    Range(row.key, key_range.end) if reverse else Range(key_range.start, row.key + b"\0")
                )
                yield row
                if row_count == limit:
                    return
                self._first_error.raise_if_set()
            if key_range.start in key_range:
                self._observed_ranges[index] = key_range

    def get_read_point(self) -> ReadPoint:
        """Return the snapshot of the reads. It takes a round trip before the first, and a locking read may move it."""
        with self._first_error:
            self._acquire_earlier_locks()
            return self._reader.fetch_read_point()

    def _read_keys(self, keys: list[bytes], lock: bool) -> list[Row | None]:
        with self._first_error:
            for key in keys:
                check_key(key)
            self._overlay.index_mutations(self._request.mutations)
            stored_keys = list(itertools.filterfalse(self._overlay.is_overwritten, keys))
            if lock:
                if not self._locks:
                    raise InvalidArgumentError("a read-only transaction cannot lock keys")
                self._locks.add_keys(stored_keys)
            if self._locks and stored_keys and (lock or self._needs_earlier_locks()):
                stored = self._lock_and_read(self._locks, stored_keys)
            else:
                stored = dict(zip(stored_keys, self._reader.get_rows(stored_keys), strict=True))
            for key in stored_keys:
                self._read_versions[key] = _get_version(stored[key])
            return [self._overlay.apply_mutations(key, stored.get(key)) for key in keys]

    def _needs_earlier_locks(self) -> bool:
        return bool(self._locks and (self._locks.keys or self._locks.ranges) and not self._reader.point.timestamp)

    def _acquire_earlier_locks(self) -> None:
        if self._locks and self._needs_earlier_locks():
            self._locks.acquire_and_read(self._reader, [])

    def _lock_and_read(self, locks: Locks, keys: list[bytes]) -> dict[bytes, Row | None]:
        """A snapshot from before the grant misses the previous owner's write, so move it if the reads allow that."""
        previous = self._reader.point
        is_movable = not self._scanned_ranges and len(self._read_versions) <= _MAX_REFRESHED_KEY_COUNT
        if not previous.timestamp or not is_movable:
            return locks.acquire_and_read(self._reader, keys)
        reader = Reader(self._reader.pool, self._reader.retrier)
        reader.defers_standby_wait = True
        rows = locks.acquire_and_read(reader, [*keys, *self._read_versions])
        for key, version in self._read_versions.items():
            # A version identifies a value only within a timeline.
            if reader.point.timeline != previous.timeline or _get_version(rows[key]) != version:
                raise ConflictError("the key changed after the transaction read it", key)
        self._reader = reader
        return rows

    def _run_function[T](self, function: Callable[["Transaction"], T], is_upload_slow: bool) -> T:
        try:
            try:
                value = function(self)
            except Exception as error:
                if not isinstance(self._first_error.error, ConflictError | SnapshotExpiredError):
                    if not self._first_error.error:
                        self._confirm_reads()
                    self._has_application_error = error is not self._first_error.error
                    raise
            self._first_error.raise_if_set()
            if inspect.iscoroutine(value):
                value.close()
                raise InvalidArgumentError("function is asynchronous, so its body would run after the transaction")
            if self._locks and self._is_deferred_body(value):
                raise InvalidArgumentError("function returns a generator that would use the transaction after its end")
            if self._request.mutations and not self._locks:
                raise InvalidArgumentError("a read-only transaction cannot write")
            self._has_read_point = bool(self._reader.point.timestamp)
            # A transaction without reads has not taken them yet. They would not outlast a slow upload.
            if self._request.mutations and not is_upload_slow:
                self._acquire_earlier_locks()
            if not self._request.mutations and not self._request.conditions:
                self._confirm_reads()
            return value
        finally:
            self._first_error.error = ClosedError("the Transaction was used after its function returned")

    def _confirm_reads(self) -> None:
        """End an attempt that sends no commit. Its caller may act on the reads, so they must be durable."""
        reader = self._reader
        is_required = reader.has_unconfirmed_rows or self._request.durability
        if is_required and reader.point.timestamp and not reader.point.standby:
            if self._locks:
                self._locks.release(reader.pool)
            self._read_durability = confirm_timeline(reader.pool, reader.point.timeline, reader.retrier)

    def _is_deferred_body(self, value: object) -> bool:
        """Whether value is a generator that refers to the transaction, or is all that the function has done."""
        if inspect.isgenerator(value):
            variables = inspect.getgeneratorlocals(value)
        elif inspect.isasyncgen(value):
            variables = inspect.getasyncgenlocals(value)
        else:
            return False
        is_unused = not (self._reader.point.timestamp or self._request.mutations or self._request.conditions)
        return is_unused or any(variable is self for variable in variables.values())

    def _commit_writes[T](self, value: T, locks: Locks, attempt_count: int, sent: SentCommit) -> Result[T]:
        request, reader = self._request, self._reader
        if not request.mutations and not request.conditions:
            return Result(value, 0, reader.point.timeline, b"", attempt_count, self._read_durability)
        ranges = self._observed_ranges.values()
        read_bytes = sum(map(len, self._read_versions)) + sum(len(part.start) + len(part.end) for part in ranges)
        check_transaction_size(len(self._read_versions) + len(ranges), self._byte_count + read_bytes)
        request.read_keys.extend(sorted(self._read_versions))
        request.read_ranges.extend(map(encode_range, ranges))
        request.read_point.CopyFrom(reader.point)
        timestamp = reader.point.timestamp
        if not timestamp:
            recent = self._find_recent_point(may_use_topology=attempt_count == 1)
            timestamp, request.read_point.timeline = recent.timestamp, recent.timeline
        locks.priority = locks.priority or timestamp
        request.priority, request.lock_owner = locks.priority, locks.owner
        if self._has_read_point or not sent.is_upload_slow:
            request.transaction_id = generate_transaction_id(timestamp)
        response = send_commit(reader.pool, request, reader.retrier, sent)
        locks.release(reader.pool, released_keys=self._read_versions)
        transaction_id = request.transaction_id or response.transaction_id
        timeline, durability = request.read_point.timeline, decode_durability(request, response)
        return Result(value, response.commit_timestamp, timeline, transaction_id, attempt_count, durability)

    def _find_recent_point(self, may_use_topology: bool) -> ReadPoint:
        """Return a point for the ID of a transaction without reads. The polled topology saves a round trip."""
        route = self._reader.pool.select_route(standby=False)
        if may_use_topology and route.topology.epoch:
            return ReadPoint(route.topology.epoch << EPOCH_SHIFT, route.timeline)
        return self._reader.fetch_read_point()

    def _record_conflict(self, locks: Locks, key: bytes, duration: float) -> None:
        self._overlay.index_mutations(self._request.mutations)
        ranges = [ValidatedRange(self._scanned_ranges[index], part) for index, part in self._observed_ranges.items()]
        ranges += [ValidatedRange(deleted, deleted) for deleted in self._overlay.deleted_ranges]
        locks.record_conflict(key, self._overlay.has_put_or_delete(key), self._read_versions, ranges, duration)


def _get_version(row: Row | None) -> int:
    return row.version if row else 0
