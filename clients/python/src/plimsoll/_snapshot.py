"""Pinned snapshots."""

import contextlib
import itertools
import threading
from collections.abc import Iterable, Iterator
from typing import Self

from ._errors import ClosedError, PlimsollError, SnapshotExpiredError
from ._proto import kv_pb2 as pb
from ._reader import Reader, check_limit
from ._retry import Retrier
from ._types import Range, Row

_RENEWALS_PER_TTL = 4
_RELEASE_TIMEOUT = 5.0


class Snapshot:
    """A read point that stays readable until close. It is thread-safe, and the Client's timeout bounds each request."""

    def __init__(self, reader: Reader, request: pb.PinSnapshotRequest, timeout: float) -> None:
        reader.send_request("PinSnapshot", request, pb.PinSnapshotResponse)
        self.read_point = reader.fetch_read_point()
        self._pool, self._point, self._timeout = reader.pool, reader.point, timeout
        self._closed = threading.Event()
        threading.Thread(target=self._renew_pin, args=(request,), name="plimsoll snapshot", daemon=True).start()

    def get(self, key: bytes) -> bytes | None:
        """Return the value of key, or None if it is absent."""
        row = self.get_many([key])[0]
        return row.value if row else None

    def get_many(self, keys: Iterable[bytes]) -> list[Row | None]:
        """Return the rows in the order of keys, with None for an absent one."""
        self._check_open()
        return self._create_reader(self._timeout).get_rows(list(keys))

    def scan(self, key_range: Range, *, limit: int | None = None, reverse: bool = False) -> Iterator[Row]:
        """Iterate over key_range in key order, for any length of time."""
        self._check_open()
        check_limit(limit)
        reader = self._create_reader(self._timeout)
        for row in itertools.islice(reader.scan_rows(key_range, limit, reverse), limit):
            yield row
            self._check_open()
            reader.retrier = Retrier(self._timeout)

    def close(self) -> None:
        """Release the snapshot. If no node confirms that, it expires after its ttl."""
        if not self._closed.is_set() and not self._pool.is_inherited():
            self._closed.set()
            with contextlib.suppress(PlimsollError):
                self._create_reader(_RELEASE_TIMEOUT).send_request(
                    "PinSnapshot", pb.PinSnapshotRequest(), pb.PinSnapshotResponse
                )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _check_open(self) -> None:
        if self._closed.is_set():
            raise ClosedError("the Snapshot was closed")

    def _create_reader(self, timeout: float) -> Reader:
        reader = Reader(self._pool, Retrier(timeout))
        reader.point = self._point
        return reader

    def _renew_pin(self, request: pb.PinSnapshotRequest) -> None:
        ttl = request.ttl_ms / 1000
        while not self._closed.wait(ttl / _RENEWALS_PER_TTL):
            try:
                self._create_reader(ttl).send_request("PinSnapshot", request, pb.PinSnapshotResponse)
            except (SnapshotExpiredError, ClosedError):
                return
            except PlimsollError:
                continue  # If the pin is lost, reads report it.
