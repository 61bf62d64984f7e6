package com.jinhaifreight.plimsoll;

import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.TreeMap;
import plimsoll.v1.Kv;

/** Reads a range page by page, and merges a transaction's own writes into it. */
final class ScanIterator implements Iterator<Row> {
  private static final int FIRST_PAGE_ROWS = 256;
  private static final int MAX_PAGE_ROWS = 10_000;

  /** Reads at most rowCount rows of range. */
  interface PageSource {
    Kv.ScanResponse readPage(Range range, int rowCount);
  }

  final Range range;
  private final PageSource source;
  private final WriteOverlay overlay;
  /** The unconsumed stored rows and written keys, in scan order. */
  private final NavigableMap<ByteString, Kv.Value> candidates;
  /** The part of range that has not been requested, or null. */
  private Range remainder;
  private int pageRowCount = FIRST_PAGE_ROWS;
  private long storedRowCount;
  private long rowCount;
  private ByteString lastKey;
  private boolean isComplete;
  private Row nextRow;

  ScanIterator(Range range, WriteOverlay overlay, PageSource source) {
    this.range = range;
    this.overlay = overlay;
    this.source = source;
    remainder = range.isEmpty() ? null : range;
    candidates = new TreeMap<>(range.isReverse ? Range.KEY_ORDER.reversed() : Range.KEY_ORDER);
    overlay.mutationsByKey.keySet().forEach(key -> candidates.put(key, Kv.Value.getDefaultInstance()));
  }

  /** Returns the part of range that the caller has observed, if any. That includes a row that only hasNext has revealed. */
  Optional<Range> getObservedRange() {
    if (isComplete) {
      return range.isEmpty() ? Optional.empty() : Optional.of(range);
    }
    return Optional.ofNullable(lastKey).map(range::truncateAfter);
  }

  @Override
  public boolean hasNext() {
    while (nextRow == null && !isComplete && (range.limit == 0 || rowCount < range.limit)) {
      if (remainder != null && (candidates.isEmpty() || remainder.containsKey(candidates.firstKey()))) {
        fetchPage();
      } else if (candidates.isEmpty()) {
        isComplete = true;
      } else {
        Map.Entry<ByteString, Kv.Value> entry = candidates.pollFirstEntry();
        lastKey = entry.getKey();
        nextRow = overlay.applyMutations(lastKey, entry.getValue()).orElse(null);
      }
    }
    return nextRow != null;
  }

  @Override
  public Row next() {
    if (!hasNext()) {
      throw new NoSuchElementException("the scan has no more rows");
    }
    Row row = nextRow;
    nextRow = null;
    rowCount++;
    return row;
  }

  private void fetchPage() {
    int limit = storedRowCount < range.limit ? (int) Math.min(range.limit - storedRowCount, MAX_PAGE_ROWS) : pageRowCount;
    Kv.ScanResponse page = source.readPage(remainder, limit);
    for (Kv.Row row : page.getRowsList()) {
      candidates.put(row.getKey(), Kv.Value.newBuilder().setFound(true).setValue(row.getValue()).setVersion(row.getVersion()).build());
    }
    storedRowCount += page.getRowsCount();
    pageRowCount = Math.min(4 * pageRowCount, MAX_PAGE_ROWS);
    remainder = page.getNextKey().isEmpty() ? null : remainder.getRemainder(page.getNextKey());
  }
}
