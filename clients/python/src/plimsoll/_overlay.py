"""Read-your-writes: a transaction's mutations applied to stored rows."""

import heapq
import itertools
import re
from collections.abc import Iterator, Sequence
from operator import itemgetter

from ._errors import InvalidArgumentError
from ._proto import kv_pb2 as pb
from ._types import Range, Row
from ._writes import check_integer

# The server's syntax, with at most 20 characters. int() also accepts whitespace and underscores.
_INTEGER_PATTERN = re.compile(rb"[+-][0-9]{1,19}|[0-9]{1,20}")
_SYSTEM_PREFIX = b"\xff\xff"


class Overlay:
    def __init__(self) -> None:
        # Each key's last put or delete, if any, and the adds after it. They follow all deleted ranges that cover it.
        self._mutations: dict[bytes, list[pb.Mutation]] = {}
        self.deleted_ranges: list[Range] = []
        self._indexed_count = 0

    def index_mutations(self, mutations: Sequence[pb.Mutation]) -> None:
        """Index those of mutations that were appended since the last call."""
        for mutation in mutations[self._indexed_count :]:
            if mutation.kind == pb.Mutation.DELETE_RANGE:
                deleted = Range(mutation.range.start, mutation.range.end)
                self._mutations = {key: earlier for key, earlier in self._mutations.items() if key not in deleted}
                self.deleted_ranges.append(deleted)
            elif mutation.kind == pb.Mutation.ADD:
                self._mutations.setdefault(mutation.key, []).append(mutation)
            else:
                self._mutations[mutation.key] = [mutation]
        self._indexed_count = len(mutations)

    def has_put_or_delete(self, key: bytes) -> bool:
        return key in self._mutations and self._mutations[key][0].kind != pb.Mutation.ADD

    def is_overwritten(self, key: bytes) -> bool:
        """Whether the value of key is independent of the stored one."""
        if self.has_put_or_delete(key):
            return True
        return any(key in deleted for deleted in self.deleted_ranges) and not key.startswith(_SYSTEM_PREFIX)

    def apply_mutations(self, key: bytes, stored: Row | None) -> Row | None:
        """Return the row of key after its mutations. The bounds of adds are left to the commit."""
        row = None if self.is_overwritten(key) else stored
        for mutation in self._mutations.get(key, ()):
            if mutation.kind == pb.Mutation.PUT:
                row = Row(key, mutation.value)
            elif mutation.kind == pb.Mutation.ADD:
                if row and not _INTEGER_PATTERN.fullmatch(row.value):
                    raise InvalidArgumentError("add needs a value that is a 64-bit integer in decimal", key)
                operand = int(row.value) if row else 0
                check_integer("operand", operand, key)
                check_integer("result", operand + mutation.amount, key)
                row = Row(key, b"%d" % (operand + mutation.amount))
        return row

    def merge_rows(self, stored: Iterator[Row], key_range: Range, reverse: bool) -> Iterator[Row]:
        """Apply the mutations that precede the first iteration step to stored, a scan of key_range."""
        frozen = Overlay()
        frozen._mutations = {key: list(mutations) for key, mutations in self._mutations.items() if key in key_range}
        frozen.deleted_ranges = list(self.deleted_ranges)
        written: list[tuple[bytes, Row | None]] = [(key, None) for key in sorted(frozen._mutations, reverse=reverse)]
        # The merge is stable, so a key's stored row comes first.
        entries = heapq.merge(((row.key, row) for row in stored), written, key=itemgetter(0), reverse=reverse)
        for key, group in itertools.groupby(entries, key=itemgetter(0)):
            if row := frozen.apply_mutations(key, next(group)[1]):
                yield row
