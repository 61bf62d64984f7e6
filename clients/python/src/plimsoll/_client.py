"""The entry point of the package."""

import contextlib
import re
import time
from collections.abc import Callable, Generator, Iterable
from datetime import datetime
from typing import Self

from ._commit import SentCommit
from ._connection import Credentials, FilePath
from ._errors import ConflictError, InvalidArgumentError, PlimsollError, SnapshotExpiredError
from ._feed import ChangeBatch, watch_changes
from ._locks import Locks
from ._lost import LostLookup, find_lost_transactions
from ._pool import Pool
from ._proto import feed_pb2
from ._proto import kv_pb2 as pb
from ._reader import ANY_AGE, Reader, StandbyFloor
from ._retry import Retrier, clamp_duration
from ._snapshot import Snapshot
from ._transaction import Transaction
from ._types import Range, ReadPoint, Result
from ._writes import OneShot

_MIN_SNAPSHOT_TTL = 1.0


class Client:
    """Connections to both sites of one deployment. It is thread-safe: open one per process, after any fork.

    endpoints has HOST:PORT of nodes of both sites, as a list or separated by commas. The other nodes are discovered.
    ca_file, or certificate_file with a client certificate and its key, enables TLS, which token requires.
    deployment_id excludes the nodes of other deployments. timeout is the default number of seconds for a call,
    including its retries.
    """

    def __init__(
        self,
        endpoints: str | Iterable[str],
        *,
        ca_file: FilePath | None = None,
        certificate_file: FilePath | None = None,
        token: str = "",
        deployment_id: str = "",
        timeout: float = 30.0,
    ) -> None:
        addresses = [address.strip() for address in (endpoints.split(",") if isinstance(endpoints, str) else endpoints)]
        if not addresses or not all(re.fullmatch(r"[^/,\s]+:[0-9]{1,5}", address) for address in addresses):
            raise InvalidArgumentError(f"endpoints is {addresses!r}, but must list one or more HOST:PORT")
        token = token.strip()
        if not ((token + deployment_id).isascii() and (token + deployment_id).isprintable()):
            raise InvalidArgumentError("token and deployment_id must be printable ASCII")
        retrier = Retrier(timeout)
        self._timeout = timeout
        self._floor = StandbyFloor()
        self._pool = Pool(Credentials(ca_file, certificate_file, token), deployment_id)
        try:
            self._pool.discover_nodes(addresses, retrier.get_remaining_time())
        except BaseException:
            self.close()
            raise

    def update[T](self, function: Callable[[Transaction], T], *, timeout: float | None = None) -> Result[T]:
        """Run function in a strictly serializable transaction, and commit its writes.

        function may run several times, and should finish within 5 s of its first read.
        If it raises an exception, nothing is written and the exception propagates.
        """
        sent = SentCommit()
        # CPython handles no signal on a return, so none can arrive between this handler and the caller.
        try:
            return self._run_attempts(function, Locks(), None, timeout, sent)
        except BaseException as cause:
            if sent.may_have_committed:
                raise sent.describe_failure(cause) from cause
            raise

    def view[T](
        self,
        function: Callable[[Transaction], T],
        *,
        standby: bool = False,
        max_age: float | None = None,
        timeout: float | None = None,
    ) -> T:
        """Run function, possibly several times, on a read-only snapshot, and return its result.

        A snapshot of the standby is a prefix of the commit order, and no older than this Client's earlier ones.
        One that may be older than max_age seconds, by default the lag limit, raises StandbyBehindError. See ANY_AGE.
        """
        floor = self._floor if standby else None
        return self._run_attempts(function, None, floor, timeout, SentCommit(), max_age).value

    def commit(self, transaction: OneShot, *, timeout: float | None = None) -> Result[None]:
        """Commit a one-shot transaction, normally in one round trip. transaction is not modified."""
        return self.update(transaction._copy_to, timeout=timeout)

    def get(self, key: bytes, *, timeout: float | None = None) -> bytes | None:
        """Return the latest value of key, or None if it is absent."""
        return self.view(lambda transaction: transaction.get(key), timeout=timeout)

    def put(self, key: bytes, value: bytes, *, timeout: float | None = None) -> Result[None]:
        """Set key to value in a transaction of its own."""
        return self.update(lambda transaction: transaction.put(key, value), timeout=timeout)

    def delete(self, key: bytes, *, timeout: float | None = None) -> Result[None]:
        """Remove key in a transaction of its own."""
        return self.update(lambda transaction: transaction.delete(key), timeout=timeout)

    def delete_range(self, key_range: Range, *, timeout: float | None = None) -> Result[None]:
        """Remove the rows of key_range in a transaction of its own."""
        return self.update(lambda transaction: transaction.delete_range(key_range), timeout=timeout)

    def wait_for_standby[T](self, commit: Result[T], *, timeout: float | None = None) -> ReadPoint:
        """Wait until standby reads include commit. Raise SnapshotExpiredError if a forced promotion has lost it.

        If the transaction wrote nothing, wait for all that it can have read, and raise that if its timeline has ended.
        """
        reader = Reader(self._pool, self._create_retrier(timeout), self._floor, ANY_AGE)
        reader.minimum = ReadPoint(commit.commit_timestamp, commit.timeline)
        if commit.timeline and not commit.commit_timestamp:
            reader.minimum = Reader(self._pool, reader.retrier).fetch_read_point()
            if reader.minimum.timeline != commit.timeline:
                raise SnapshotExpiredError(
                    f"timeline {commit.timeline:016x} has ended, and what the transaction has read may be lost"
                )
        return reader.fetch_read_point()

    def find_lost_transactions(self, transaction_ids: Iterable[bytes], *, timeout: float | None = None) -> LostLookup:
        """Search the reconciliation log for the IDs of results and unknown outcomes. Look up many in one call."""
        return find_lost_transactions(self._pool, transaction_ids, self._create_retrier(timeout))

    def get_shard_count(self) -> int:
        """Return the number of shards, for Range.in_shard."""
        return self._pool.shard_count

    def open_snapshot(
        self,
        *,
        standby: bool = False,
        max_age: float | None = None,
        ttl: float = 60.0,
        label: str = "",
        unconfirmed: bool = False,
        timeout: float | None = None,
    ) -> Snapshot:
        """Pin the latest state for reads that take over 5 s. The pin outlives this process by ttl seconds.

        Unless unconfirmed is set, a snapshot of the primary first waits until the standby has it.
        max_age is as in view, and applies only to this call.
        """
        if (ttl := clamp_duration("ttl", ttl)) < _MIN_SNAPSHOT_TTL:
            raise InvalidArgumentError(f"ttl is {ttl} s, the minimum is {_MIN_SNAPSHOT_TTL} s")
        reader = Reader(self._pool, self._create_retrier(timeout), self._floor if standby else None, max_age)
        with _convert_argument_errors():
            request = pb.PinSnapshotRequest(ttl_ms=int(ttl * 1000), label=label, unconfirmed=unconfirmed)
        return Snapshot(reader, request, self._timeout)

    def watch(
        self,
        *,
        resume_token: bytes = b"",
        after: ReadPoint | None = None,
        start_time: datetime | None = None,
        end_timestamp: int = 0,
        end_time: datetime | None = None,
        prefix: bytes = b"",
        partition: int = 0,
        partition_count: int = 1,
        standby: bool = False,
        unconfirmed: bool = False,
        timeout: float | None = None,
    ) -> Generator[ChangeBatch]:
        """Iterate over the committed transactions in commit order, without gaps or duplicates.

        At most one of resume_token, after and start_time sets the start, which otherwise is this call.
        standby prefers that site. With unconfirmed, a forced promotion can lose what was delivered.
        The iteration fails once no node has served it for timeout seconds.
        """
        with _convert_argument_errors():
            if not 0 <= partition < partition_count:
                raise InvalidArgumentError(f"partition is {partition}, but must be in [0, {partition_count})")
            request = feed_pb2.WatchRequest(
                resume_token=resume_token,
                timeline=after.timeline if after else 0,
                after_timestamp=after.timestamp if after else 0,
                start_wall_time=_encode_time(start_time),
                end_timestamp=end_timestamp,
                end_wall_time=_encode_time(end_time),
                prefix=prefix,
                partition=partition,
                partition_count=partition_count,
                unconfirmed=unconfirmed,
                accepts_fingerprints=True,
                accepts_long_tokens=True,
            )
        timeout = clamp_duration("timeout", self._timeout if timeout is None else timeout)
        return watch_changes(self._pool, request, standby, timeout)

    def close(self) -> None:
        """Close all connections. Calls in progress raise ClosedError, or OutcomeUnknownError if a commit was sent."""
        self._pool.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _create_retrier(self, timeout: float | None) -> Retrier:
        self._pool.check_open()
        return Retrier(self._timeout if timeout is None else timeout)

    def _run_attempts[T](
        self,
        function: Callable[[Transaction], T],
        locks: Locks | None,
        floor: StandbyFloor | None,
        timeout: float | None,
        sent: SentCommit,
        max_age: float | None = None,
    ) -> Result[T]:
        retrier = self._create_retrier(timeout)
        attempt_count = 0
        while True:
            attempt_count += 1
            start_time = time.monotonic()
            transaction = Transaction(Reader(self._pool, retrier, floor, max_age), locks)
            try:
                value = transaction._run_function(function, sent.is_upload_slow)
                return transaction._commit_writes(value, locks, attempt_count, sent) if locks else Result(value)
            except PlimsollError as error:
                if transaction._has_application_error or sent.may_have_committed:
                    raise
                failure = error
            finally:
                if locks:
                    locks.release(self._pool)
            if locks and isinstance(failure, ConflictError):
                transaction._record_conflict(locks, failure.key, time.monotonic() - start_time)
            retrier.wait_for_retry(failure)


@contextlib.contextmanager
def _convert_argument_errors() -> Generator[None]:
    """Protobuf refuses a value of the wrong type, or outside its field's range, with a built-in error."""
    try:
        yield
    except (TypeError, ValueError, OverflowError) as cause:
        raise InvalidArgumentError(f"an argument is invalid: {cause}") from None


def _encode_time(instant: datetime | None) -> int:
    return max(1, round(instant.timestamp() * 1e6) * 1000) if instant else 0
