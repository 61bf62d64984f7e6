package com.jinhaifreight.plimsoll;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** The backoff state of one retry loop. */
final class Retrier {
  /** Stops a transaction that always outlives its snapshot. */
  private static final int MAX_EXPIRED_RETRIES = 3;

  private final Operation operation;
  private final int[] failureCounts = new int[ErrorKind.values().length];
  private PlimsollException lastFailure;

  Retrier(Operation operation) {
    this.operation = operation;
  }

  /** Returns when the next attempt may start. Throws if failure is final, or the operation has ended. */
  void waitForRetry(PlimsollException failure) {
    if (operation.hasEnded() && failure.getKind() == ErrorKind.UNAVAILABLE && lastFailure != null) {
      // The previous failure explains why the timeout has expired.
      throw lastFailure;
    }
    lastFailure = failure;
    int retryCount = failureCounts[failure.getKind().ordinal()]++;
    long factor = 1L << Math.min(retryCount, 16);
    long maxMicros = switch (failure.getKind()) {
      case CONFLICT -> Math.min(250 * factor, 20_000);
      case UNAVAILABLE -> Math.min(4_000 * factor, 100_000);
      case THROTTLED -> Math.min(10_000 * factor, 500_000);
      case SNAPSHOT_EXPIRED -> {
        if (retryCount >= MAX_EXPIRED_RETRIES) {
          throw failure;
        }
        yield 20_000 * factor;
      }
      default -> throw failure;
    };
    operation.sleepNanos(TimeUnit.MICROSECONDS.toNanos(ThreadLocalRandom.current().nextLong(maxMicros / 2, maxMicros)));
    if (operation.hasEnded()) {
      throw failure;
    }
  }
}
