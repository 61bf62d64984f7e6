package com.jinhaifreight.plimsoll;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Comparator;
import java.util.NavigableMap;
import plimsoll.v1.Kv;

/** An immutable range of keys in unsigned byte order, with the direction and row limit of a scan. */
public final class Range {
  static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();

  final ByteString start;
  final ByteString end;
  final int limit;
  final boolean isReverse;
  /** Null means all shards. */
  final Integer shard;

  private Range(ByteString start, ByteString end, int limit, boolean isReverse, Integer shard) {
    this.shard = shard;
    this.start = start;
    this.end = end;
    this.limit = limit;
    this.isReverse = isReverse;
  }

  /** Returns [start, end). An empty end means no upper bound. */
  public static Range of(byte[] start, byte[] end) {
    // A bound may be the successor of a key of the maximum length.
    Limits.checkLimit("a range bound's size in bytes", Math.max(start.length, end.length), Limits.MAX_KEY_BYTES + 1);
    Limits.checkArgument(end.length == 0 || Arrays.compareUnsigned(start, end) <= 0, "the range's start is after its end");
    return new Range(ByteString.copyFrom(start), ByteString.copyFrom(end), 0, false, null);
  }

  /** Returns the range of the keys that start with prefix. */
  public static Range ofPrefix(byte[] prefix) {
    int length = prefix.length;
    while (length > 0 && prefix[length - 1] == (byte) 0xff) {
      length--;
    }
    byte[] end = Arrays.copyOf(prefix, length);
    if (length > 0) {
      end[length - 1]++;
    }
    return of(prefix, end);
  }

  /** Returns this range with a maximum row count. Zero means no limit. */
  public Range withLimit(int rowCount) {
    Limits.checkArgument(rowCount >= 0, "rowCount is negative: " + rowCount);
    return new Range(start, end, rowCount, isReverse, shard);
  }

  /** Returns this range with the opposite scan direction. */
  public Range reversed() {
    return new Range(start, end, limit, !isReverse, shard);
  }

  /** Returns this range restricted to one shard, in [0, {@link Client#getShardCount}), for a scan in a view or a snapshot. */
  public Range inShard(int index) {
    Limits.checkArgument(index >= 0, "the shard is negative: " + index);
    return new Range(start, end, limit, isReverse, index);
  }

  boolean isEmpty() {
    return !end.isEmpty() && start.equals(end);
  }

  boolean containsKey(ByteString key) {
    return KEY_ORDER.compare(start, key) <= 0 && (end.isEmpty() || KEY_ORDER.compare(key, end) < 0);
  }

  <V> NavigableMap<ByteString, V> selectEntries(NavigableMap<ByteString, V> map) {
    return end.isEmpty() ? map.tailMap(start, true) : map.subMap(start, true, end, false);
  }

  /** Returns the part that remains after a page with nextKey. */
  Range getRemainder(ByteString nextKey) {
    return isReverse ? new Range(start, nextKey, limit, true, shard) : new Range(nextKey, end, limit, false, shard);
  }

  /** Returns the part that a scan has covered when it has reached lastKey. */
  Range truncateAfter(ByteString lastKey) {
    return isReverse ? new Range(lastKey, end, limit, true, shard)
        : new Range(start, lastKey.concat(ByteString.copyFrom(new byte[1])), limit, false, shard);
  }

  static Range fromProto(Kv.KeyRange range) {
    return new Range(range.getStart(), range.getEnd(), 0, false, null);
  }

  Kv.KeyRange toProto() {
    Kv.KeyRange.Builder range = Kv.KeyRange.newBuilder().setStart(start).setEnd(end);
    return (shard == null ? range : range.setShard(shard)).build();
  }
}
