package com.jinhaifreight.plimsoll;

/** A successful transaction and its function's value. Without writes, commitTimestamp is zero and transactionId is empty. */
public record Result<T>(T value, long commitTimestamp, long timeline, byte[] transactionId, int attemptCount) {
  /** Returns the position of the commit, for {@link Client#waitForStandby} or {@link WatchOptions#startAfter}. */
  public ReadPoint toReadPoint() {
    return new ReadPoint(commitTimestamp, timeline);
  }
}
