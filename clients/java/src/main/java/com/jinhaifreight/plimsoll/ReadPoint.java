package com.jinhaifreight.plimsoll;

import java.time.Duration;

/** A position in the commit order. Both numbers are unsigned. Only a standby read has a nonzero age. */
public record ReadPoint(long timestamp, long timeline, Duration age) {
  public ReadPoint(long timestamp, long timeline) {
    this(timestamp, timeline, Duration.ZERO);
  }
}
