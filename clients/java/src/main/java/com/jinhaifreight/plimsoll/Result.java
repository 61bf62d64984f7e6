package com.jinhaifreight.plimsoll;

/** A successful transaction and its function's value. Without writes, commitTimestamp is zero and transactionId is empty. */
public record Result<T>(T value, long commitTimestamp, long timeline, byte[] transactionId, int attemptCount, Durability durability) {
  /**
   * Returns the commit's timestamp and timeline, for {@link Client#waitForStandby}. It is no position in the change feed,
   * because later transactions can have the same timestamp.
   */
  public ReadPoint toReadPoint() {
    return new ReadPoint(commitTimestamp, timeline);
  }
}
