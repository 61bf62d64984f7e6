package com.jinhaifreight.plimsoll;

import java.util.List;
import java.util.Optional;

/** Reads at one snapshot. */
public interface ReadView {
  /** Returns the row of key, unless it is absent. */
  default Optional<Row> get(byte[] key) {
    return getMany(List.of(key)).get(0);
  }

  /** Returns one element per key, in the order of keys. */
  List<Optional<Row>> getMany(List<byte[]> keys);

  /** Returns the rows of range. Each iteration reads them page by page. */
  Iterable<Row> scan(Range range);

  /** Returns the position of the snapshot. A transaction's is zero before its first read, and a locking read may advance it. */
  ReadPoint getReadPoint();
}
