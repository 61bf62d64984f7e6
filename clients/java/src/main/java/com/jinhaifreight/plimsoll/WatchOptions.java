package com.jinhaifreight.plimsoll;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import plimsoll.v1.FeedOuterClass.WatchRequest;

/** The settings of a feed. By default it follows all keys from its first batch on. Set at most one start. */
public final class WatchOptions {
  final WatchRequest.Builder request = WatchRequest.newBuilder().setAcceptsFingerprints(true).setAcceptsLongTokens(true);
  boolean prefersStandby;

  /** Starts after the batch that had resumeToken. */
  public WatchOptions resumeAfter(byte[] resumeToken) {
    request.setResumeToken(ByteString.copyFrom(resumeToken));
    return this;
  }

  /** Starts above the read point of a snapshot or backup. */
  public WatchOptions startAfter(ReadPoint point) {
    request.setTimeline(point.timeline()).setAfterTimestamp(point.timestamp());
    return this;
  }

  public WatchOptions setStartTime(Instant time) {
    request.setStartWallTime(toWallTime(time));
    return this;
  }

  public WatchOptions setEndTime(Instant time) {
    request.setEndWallTime(toWallTime(time));
    return this;
  }

  /** Ends the feed after the last transaction that is not above timestamp. */
  public WatchOptions setEndTimestamp(long timestamp) {
    request.setEndTimestamp(timestamp);
    return this;
  }

  /** Omits the mutations of other keys, and the transactions that have none left. */
  public WatchOptions setPrefix(byte[] prefix) {
    request.setPrefix(Limits.copyKey(prefix));
    return this;
  }

  /** Shares the feed among partitionCount consumers. Each transaction goes whole to one of them. */
  public WatchOptions setPartition(int partition, int partitionCount) {
    Limits.checkArgument(partition >= 0 && partition < partitionCount, "partition " + partition + " is not in [0, " + partitionCount + ")");
    request.setPartition(partition).setPartitionCount(partitionCount);
    return this;
  }

  /** Uses the primary only while the standby cannot serve the feed. */
  public WatchOptions preferStandby() {
    prefersStandby = true;
    return this;
  }

  /** Does not wait for the standby. A forced promotion can then lose what was delivered. */
  public WatchOptions allowUnconfirmed() {
    request.setUnconfirmed(true);
    return this;
  }

  private static long toWallTime(Instant time) {
    return Math.max(1, TimeUnit.NANOSECONDS.convert(Duration.between(Instant.EPOCH, time)));
  }
}
