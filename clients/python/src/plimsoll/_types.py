"""The arguments and results of reads and commits."""

import enum
from dataclasses import dataclass

from ._errors import InvalidArgumentError
from ._proto import kv_pb2 as pb


@dataclass(frozen=True, slots=True)
class Row:
    """An existing key. version is the commit timestamp of its last write, or 0 for a transaction's own write."""

    key: bytes
    value: bytes
    version: int = 0


@dataclass(frozen=True, slots=True)
class Range:
    """The keys in [start, end), in unsigned byte order. An empty end means no upper bound."""

    start: bytes = b""
    end: bytes = b""
    shard: int | None = None

    def __post_init__(self) -> None:
        check_bytes("start", self.start)
        check_bytes("end", self.end)
        if self.end and self.start > self.end:
            raise InvalidArgumentError(f"the range start {self.start!r} is after its end {self.end!r}")
        if self.shard is not None and not (isinstance(self.shard, int) and 0 <= self.shard < 2**32):
            raise InvalidArgumentError(f"shard is {self.shard!r}, but must be in [0, Client.get_shard_count())")

    @classmethod
    def from_prefix(cls, prefix: bytes) -> "Range":
        """Return the range of all keys that start with prefix."""
        check_bytes("prefix", prefix)
        stem = prefix.rstrip(b"\xff")
        return cls(prefix, stem[:-1] + bytes([stem[-1] + 1]) if stem else b"")

    def in_shard(self, shard: int) -> "Range":
        """Return this range restricted to one shard, for a scan in a view or a snapshot."""
        return Range(self.start, self.end, shard)

    def __contains__(self, key: bytes) -> bool:
        return self.start <= key and (not self.end or key < self.end)


@dataclass(frozen=True, slots=True)
class ReadPoint:
    """The snapshot of a read. age is in seconds, and 0 on the primary or if it is unknown."""

    timestamp: int
    timeline: int
    age: float = 0.0


class Durability(enum.Enum):
    """Which failures a commit survives."""

    # As the policies of the transaction's keys say. In a Result: nothing has asked for STANDBY.
    DEFAULT = pb.DURABILITY_UNSPECIFIED
    # Only in a Result: the lag limit is lifted, or there is no standby. No automatic failover can lose the commit.
    PRIMARY = pb.DURABILITY_PRIMARY
    # The standby has confirmed the commit and all that it has read, so no promotion can lose them.
    STANDBY = pb.DURABILITY_STANDBY


@dataclass(frozen=True, slots=True)
class Result[T]:
    """A finished transaction. value is what its function returned. commit_timestamp is 0 if it wrote nothing."""

    value: T
    commit_timestamp: int = 0
    timeline: int = 0
    transaction_id: bytes = b""
    attempt_count: int = 1
    durability: Durability = Durability.DEFAULT


def check_bytes(name: str, argument: object) -> None:
    if not isinstance(argument, bytes):
        raise InvalidArgumentError(f"{name} must be bytes, not {type(argument).__name__}")


def encode_range(key_range: Range) -> pb.KeyRange:
    return pb.KeyRange(start=key_range.start, end=key_range.end, shard=key_range.shard)
