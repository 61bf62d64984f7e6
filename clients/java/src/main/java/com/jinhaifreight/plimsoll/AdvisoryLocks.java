package com.jinhaifreight.plimsoll;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import plimsoll.v1.Kv;

/** The locks of one update, across its attempts. They only order writers: safety rests on the validation at commit. */
final class AdvisoryLocks {
  /** From this many conflicts on, an update locks what has conflicted before it reads, so that it cannot starve. */
  private static final int ESCALATION_CONFLICT_COUNT = 2;
  /** From this many conflicts on, it locks all that it has read. */
  private static final int WIDENING_CONFLICT_COUNT = 4;
  private static final int MAX_RANGE_COUNT = 16;
  private static final long MAX_WAIT_MILLIS = 2000;
  private static final long MAX_HOLD_MILLIS = 5000;

  final Set<ByteString> keys = new LinkedHashSet<>();
  long owner;
  long priority;

  private final Set<Kv.KeyRange> ranges = new LinkedHashSet<>();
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
    if (ranges.size() > MAX_RANGE_COUNT) {
      mergeRanges();
    }
    if (commitPriority != 0 && (locksAllReads || !ranges.isEmpty())) {
      // A shard compares a lock with the priority of other transactions' commits.
      priority = commitPriority;
    }
    holdMillis = Math.min(Math.max(holdMillis, 2 * failed.getLockedMillis()), MAX_HOLD_MILLIS);
  }

  private void mergeRanges() {
    ByteString start = ranges.stream().map(Kv.KeyRange::getStart).min(Range.KEY_ORDER).orElseThrow();
    ByteString end =
        ranges.stream().map(Kv.KeyRange::getEnd).max(Comparator.comparing(ByteString::isEmpty).thenComparing(Range.KEY_ORDER)).orElseThrow();
    ranges.clear();
    ranges.add(Kv.KeyRange.newBuilder().setStart(start).setEnd(end).build());
  }

  /** Unlocks without waiting. If that fails, the locks expire. Later locks get a new owner, because they may overtake the release. */
  void releaseAll(Pool pool) {
    Site site = pool.getSite(false);
    if (owner != 0 && !isEmpty() && !site.isEmpty()) {
      List<ByteString> locked = List.copyOf(keys);
      for (int offset = 0; offset < Math.max(locked.size(), 1); offset += Reader.MAX_KEYS_PER_GET) {
        Kv.GetRequest.Builder request = Kv.GetRequest.newBuilder().setLockOwner(owner).setUnlock(true).addAllLockRanges(ranges)
            .addAllKeys(locked.subList(offset, Math.min(locked.size(), offset + Reader.MAX_KEYS_PER_GET)));
        site.selectNode(locked.isEmpty() ? null : locked.get(offset), null).sendRequest(Kv.Request.newBuilder().setGet(request));
      }
    }
    owner = 0;
  }
}
