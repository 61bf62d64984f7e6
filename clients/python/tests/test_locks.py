"""The ranges that an update locks."""

from plimsoll import Range
from plimsoll._locks import merge_ranges


def test_only_neighbors_merge() -> None:
    prefixes = [b"%s/%d" % (table, index) for table in (b"a", b"c") for index in range(40)]
    merged = merge_ranges(map(Range.from_prefix, prefixes))
    assert len(merged) == 16
    assert all(any(prefix + b"/row" in key_range for key_range in merged) for prefix in prefixes)
    assert not any(b"b" in key_range for key_range in merged)


def test_unbounded_range_absorbs_later_ones() -> None:
    assert merge_ranges([Range(b"a", b"c"), Range(b"b"), Range(b"d", b"e")]) == [Range(b"a")]
