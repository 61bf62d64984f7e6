package com.jinhaifreight.plimsoll;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The deadline and cancellation state of one call of the public API. */
final class Operation {
  /** The longest time for which a blocked thread misses a cancellation or a silent node. */
  static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_TIMEOUT_NANOS = Long.MAX_VALUE / 2;

  private final long deadline;
  private volatile boolean isCancelled;
  private boolean mayHaveCommitted;

  Operation(Duration timeout) {
    deadline = System.nanoTime() + Math.max(0, Math.min(TimeUnit.NANOSECONDS.convert(timeout), MAX_TIMEOUT_NANOS));
  }

  long getRemainingNanos() {
    return deadline - System.nanoTime();
  }

  boolean hasEnded() {
    return isCancelled || getRemainingNanos() <= 0 || Thread.currentThread().isInterrupted();
  }

  void checkActive() {
    if (hasEnded()) {
      throw new PlimsollException(ErrorKind.UNAVAILABLE, getRemainingNanos() <= 0 ? "the timeout has expired" : "the call was cancelled");
    }
  }

  /** Returns true if the operation has written nothing and never will. */
  synchronized boolean tryCancel() {
    isCancelled |= !mayHaveCommitted;
    return isCancelled;
  }

  synchronized void beginCommit() {
    checkActive();
    mayHaveCommitted = true;
  }

  synchronized void recordAbort() {
    mayHaveCommitted = false;
  }

  void sleepNanos(long duration) {
    long end = System.nanoTime() + Math.min(duration, getRemainingNanos());
    while (!hasEnded() && end - System.nanoTime() > 0) {
      LockSupport.parkNanos(Math.min(end - System.nanoTime(), POLL_NANOS));
    }
  }
}
