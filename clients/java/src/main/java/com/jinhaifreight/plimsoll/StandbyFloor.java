package com.jinhaifreight.plimsoll;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import plimsoll.v1.Kv;

/** The highest timestamp that a client has read from the standby in each timeline. Its later reads are not below that. */
final class StandbyFloor {
  /** Is set from a failed standby read until the primary is asked about the floor, which may be in a later call. */
  volatile boolean needsCheck;

  /** The timeline of the last standby read. */
  volatile long lastTimeline;

  private final Map<Long, Long> timestamps = new ConcurrentHashMap<>();

  static long selectLater(long left, long right) {
    return Long.compareUnsigned(left, right) > 0 ? left : right;
  }

  Map<Long, Long> copyTimestamps() {
    return Map.copyOf(timestamps);
  }

  void recordPoint(Kv.ReadPoint point) {
    timestamps.merge(point.getTimeline(), point.getTimestamp(), StandbyFloor::selectLater);
    lastTimeline = point.getTimeline();
    needsCheck = false;
  }

  /** Removes the floor and throws if primaryPoint, which was requested after floors was copied, is below it. */
  void checkPrimaryPoint(Kv.ReadPoint primaryPoint, Map<Long, Long> floors) {
    needsCheck = false;
    long floor = floors.getOrDefault(primaryPoint.getTimeline(), 0L);
    if (primaryPoint.getTimestamp() >>> Update.EPOCH_SHIFT < floor >>> Update.EPOCH_SHIFT) {
      throw removeLostTimestamp(primaryPoint.getTimeline(), floor);
    }
  }

  /** Returns the exception that reports the loss. */
  PlimsollException removeLostTimestamp(long timeline, long timestamp) {
    timestamps.remove(timeline, timestamp);
    return new PlimsollException(ErrorKind.HISTORY_DIVERGED,
        "the primary's disks were rolled back below the standby read at timestamp " + Long.toUnsignedString(timestamp));
  }
}
