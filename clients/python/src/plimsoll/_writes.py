"""Buffered mutations and conditions, and their limits."""

from ._errors import InvalidArgumentError, LimitExceededError, PlimsollError
from ._proto import kv_pb2 as pb
from ._types import Durability, Range, check_bytes, encode_range

MAX_KEY_BYTES = 4 << 10
MAX_VALUE_BYTES = 4 << 20
MAX_TRANSACTION_BYTES = 16 << 20
MAX_TRANSACTION_KEYS = 100_000


def check_key(key: bytes) -> None:
    check_bytes("key", key)
    if len(key) > MAX_KEY_BYTES:
        raise LimitExceededError(f"the key has {len(key)} bytes, the limit is {MAX_KEY_BYTES}")


def check_integer(name: str, integer: object, key: bytes) -> None:
    if not isinstance(integer, int) or not -(2**63) <= integer < 2**63:
        raise InvalidArgumentError(f"the {name} of an add is {integer!r}, which is not a signed 64-bit integer", key)


class FirstError:
    """A context manager that records the first PlimsollError, and raises it again on every later entry."""

    def __init__(self) -> None:
        self.error: PlimsollError | None = None

    def raise_if_set(self) -> None:
        if self.error:
            raise self.error

    def __enter__(self) -> None:
        self.raise_if_set()

    def __exit__(self, error_type: object, error: BaseException | None, traceback: object) -> None:
        if isinstance(error, PlimsollError) and not self.error:
            self.error = error


class WriteBuffer:
    """Mutations that a commit applies in order. After any error the commit fails too, so it is never partial."""

    def __init__(self) -> None:
        self._request = pb.CommitRequest()
        self._byte_count = 0
        self._first_error = FirstError()

    def put(self, key: bytes, value: bytes) -> None:
        """Set key to value."""
        self._reserve_entry(key, value)
        self._request.mutations.add(kind=pb.Mutation.PUT, key=key, value=value)

    def delete(self, key: bytes) -> None:
        """Remove key. An absent key is not an error."""
        self._reserve_entry(key)
        self._request.mutations.add(kind=pb.Mutation.DELETE, key=key)

    def delete_range(self, key_range: Range) -> None:
        """Remove the rows that key_range has at the commit. Each counts towards the transaction's limits."""
        self._reserve_entry(b"", key_range.start + key_range.end)
        with self._first_error:
            if key_range.shard is not None:
                raise InvalidArgumentError("a range of one shard can only be scanned, in a view or a snapshot")
        self._request.mutations.add(kind=pb.Mutation.DELETE_RANGE, range=encode_range(key_range))

    def add(self, key: bytes, amount: int, *, minimum: int | None = None, maximum: int | None = None) -> None:
        """Add amount to a decimal 64-bit integer. An absent key counts as 0, and concurrent adds do not conflict.

        The commit fails with ConditionFailedError unless the result is in [minimum, maximum].
        """
        self._reserve_entry(key)
        with self._first_error:
            check_integer("amount", amount, key)
            check_integer("minimum", 0 if minimum is None else minimum, key)
            check_integer("maximum", 0 if maximum is None else maximum, key)
        self._request.mutations.add(kind=pb.Mutation.ADD, key=key, amount=amount, minimum=minimum, maximum=maximum)

    def set_durability(self, durability: Durability) -> None:
        """With STANDBY, wait for the standby unless the lag limit is lifted. A timeout raises OutcomeUnknownError.

        A transaction that writes nothing waits for what it has read. No value weakens a prefix's policy.
        """
        with self._first_error:
            if not isinstance(durability, Durability):
                raise InvalidArgumentError(f"durability is {durability!r}, which is not a Durability")
        is_standby = durability is Durability.STANDBY
        self._request.durability = pb.DURABILITY_STANDBY if is_standby else pb.DURABILITY_UNSPECIFIED

    def _reserve_entry(self, key: bytes, value: bytes = b"", *, is_condition: bool = False) -> None:
        with self._first_error:
            check_key(key)
            check_bytes("value", value)
            if len(value) > MAX_VALUE_BYTES:
                raise LimitExceededError(f"the value has {len(value)} bytes, the limit is {MAX_VALUE_BYTES}", key)
            self._byte_count += len(key) + len(value)
            entry_count = len(self._request.conditions if is_condition else self._request.mutations)
            check_transaction_size(entry_count + 1, self._byte_count)


def check_transaction_size(key_count: int, byte_count: int) -> None:
    if key_count > MAX_TRANSACTION_KEYS:
        raise LimitExceededError(f"the transaction has more than the limit of {MAX_TRANSACTION_KEYS} keys")
    if byte_count > MAX_TRANSACTION_BYTES:
        raise LimitExceededError(f"the transaction has more than the limit of {MAX_TRANSACTION_BYTES} bytes")


class OneShot(WriteBuffer):
    """A transaction without reads. Its conditions are evaluated on the latest state, before its mutations."""

    def require_absent(self, key: bytes) -> None:
        """Require that key does not exist."""
        self._add_condition(pb.Condition.ABSENT, key)

    def require_present(self, key: bytes) -> None:
        """Require that key exists."""
        self._add_condition(pb.Condition.PRESENT, key)

    def require_value(self, key: bytes, value: bytes) -> None:
        """Require that key exists and has value."""
        self._add_condition(pb.Condition.VALUE_EQUALS, key, value)

    def require_version(self, key: bytes, version: int) -> None:
        """Require that key was last written at version. Version 0 matches an absent key."""
        with self._first_error:
            if not isinstance(version, int) or not 0 <= version < 2**64:
                raise InvalidArgumentError(f"version is {version!r}, which is not an unsigned 64-bit integer")
        self._add_condition(pb.Condition.VERSION_EQUALS, key, version=version)

    def _add_condition(self, kind: pb.Condition.Kind, key: bytes, value: bytes = b"", version: int = 0) -> None:
        self._reserve_entry(key, value, is_condition=True)
        self._request.conditions.add(kind=kind, key=key, value=value, version=version)

    def _copy_to(self, target: WriteBuffer) -> None:
        self._first_error.raise_if_set()
        target._request.CopyFrom(self._request)
