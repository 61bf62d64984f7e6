package com.jinhaifreight.plimsoll;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import plimsoll.v1.Kv;

/** The locks of one update, across its attempts. They only order writers: safety rests on the validation at commit. */
final class AdvisoryLocks {
  /** From this many conflicts on, an update locks what has conflicted before it reads, so that it cannot starve. */
  private static final int ESCALATION_CONFLICT_COUNT = 2;
  /** From this many conflicts on, it locks all that it has read. */
  private static final int WIDENING_CONFLICT_COUNT = 4;
  private static final int MAX_RANGE_COUNT = 16;
  private static final Comparator<ByteString> END_ORDER = Comparator.comparing(ByteString::isEmpty).thenComparing(Range.KEY_ORDER);
  private static final long MAX_WAIT_MILLIS = 2000;
  private static final long MAX_HOLD_MILLIS = 5000;

  final Set<ByteString> keys = new LinkedHashSet<>();
  long owner;
  long priority;

  private List<Kv.KeyRange> ranges = new ArrayList<>();
  private int conflictCount;
  private long holdMillis;

  boolean isEmpty() {
    return keys.isEmpty() && ranges.isEmpty();
  }

  void fillRequest(Operation operation, Kv.GetRequest.Builder request) {
    if (owner == 0) {
      owner = ThreadLocalRandom.current().nextLong() | 1;
    }
    long waitMillis = Math.max(1, Math.min(TimeUnit.NANOSECONDS.toMillis(operation.getRemainingNanos()) / 2, MAX_WAIT_MILLIS));
    request.setLockOwner(owner).setLockPriority(priority).addAllLockRanges(ranges).setLockHoldMs((int) holdMillis).setMaxLockWaitMs((int) waitMillis);
  }

  /** Extends the lock set after the attempt failed has conflicted on key, which is empty if the node has named none. */
  void recordConflict(ByteString key, Transaction failed, long commitPriority) {
    conflictCount++;
    boolean isEscalated = conflictCount >= ESCALATION_CONFLICT_COUNT;
    if (failed.readVersions.containsKey(key) && (isEscalated || failed.overlay.isOverwritten(key))) {
      keys.add(key);
    }
    if (!isEscalated) {
      return;
    }
    if (failed.overlay.hasPutOrDelete(key)) {
      // Cross-shard commits that overwrite one key abort each other even if they have not read it.
      keys.add(key);
    }
    boolean locksAllReads = key.isEmpty() || conflictCount >= WIDENING_CONFLICT_COUNT;
    if (locksAllReads) {
      keys.addAll(failed.readVersions.keySet());
    }
    for (Kv.KeyRange range : failed.listValidatedRanges(conflictCount >= WIDENING_CONFLICT_COUNT)) {
      if (locksAllReads || Range.fromProto(range).containsKey(key)) {
        ranges.add(range);
      }
    }
    ranges = mergeRanges(ranges);
    if (commitPriority != 0 && (locksAllReads || !ranges.isEmpty())) {
      // A shard compares a lock with the priority of other transactions' commits.
      priority = commitPriority;
    }
    holdMillis = Math.min(Math.max(holdMillis, 2 * failed.getLockedMillis()), MAX_HOLD_MILLIS);
  }

  /** Returns at most MAX_RANGE_COUNT ranges that cover ranges. Neighbors with long common prefixes merge first. */
  static List<Kv.KeyRange> mergeRanges(List<Kv.KeyRange> ranges) {
    List<Kv.KeyRange> disjoint = new ArrayList<>();
    for (Kv.KeyRange range : ranges.stream().sorted(Comparator.comparing(Kv.KeyRange::getStart, Range.KEY_ORDER)).toList()) {
      if (disjoint.isEmpty() || !Range.fromProto(disjoint.get(disjoint.size() - 1)).containsKey(range.getStart())) {
        disjoint.add(range);
      } else {
        extendLastRange(disjoint, range);
      }
    }
    Set<Integer> keptGaps = IntStream.range(1, disjoint.size()).boxed()
        .sorted(Comparator.comparingInt(index ->
            Arrays.mismatch(disjoint.get(index - 1).getStart().toByteArray(), disjoint.get(index).getStart().toByteArray())))
        .limit(MAX_RANGE_COUNT - 1).collect(Collectors.toSet());
    List<Kv.KeyRange> merged = new ArrayList<>();
    for (int index = 0; index < disjoint.size(); index++) {
      if (index == 0 || keptGaps.contains(index)) {
        merged.add(disjoint.get(index));
      } else {
        extendLastRange(merged, disjoint.get(index));
      }
    }
    return merged;
  }

  private static void extendLastRange(List<Kv.KeyRange> ranges, Kv.KeyRange later) {
    Kv.KeyRange last = ranges.get(ranges.size() - 1);
    if (END_ORDER.compare(later.getEnd(), last.getEnd()) > 0) {
      ranges.set(ranges.size() - 1, last.toBuilder().setEnd(later.getEnd()).build());
    }
  }

  /** Unlocks without waiting. If that fails, the locks expire. Later locks get a new owner, because they may overtake the release. */
  void releaseAll(Pool pool) {
    Site site = pool.getSite(false);
    if (owner != 0 && !isEmpty() && !site.isEmpty()) {
      List<ByteString> locked = List.copyOf(keys);
      int offset = 0;
      do {
        List<ByteString> chunk = Reader.takeKeyChunk(locked, offset);
        Kv.GetRequest.Builder request = Kv.GetRequest.newBuilder().setLockOwner(owner).setUnlock(true).addAllLockRanges(ranges).addAllKeys(chunk);
        site.selectNode(chunk.isEmpty() ? null : chunk.get(0), null).sendRequest(Kv.Request.newBuilder().setGet(request));
        offset += chunk.size();
      } while (offset < locked.size());
    }
    owner = 0;
  }
}
