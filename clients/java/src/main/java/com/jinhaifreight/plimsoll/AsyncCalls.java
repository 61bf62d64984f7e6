package com.jinhaifreight.plimsoll;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Runs a client's asynchronous calls. Each ends at its timeout or at close, also if it is still queued or its function blocks. */
final class AsyncCalls {
  private static final int MAX_QUEUED_CALLS = 65_536;
  /** A running call notices its timeout itself within this time, and knows the cause. */
  private static final long EXPIRY_DELAY_NANOS = 4 * Operation.POLL_NANOS;
  private static final ScheduledThreadPoolExecutor TIMER = createTimer();

  private final ThreadPoolExecutor executor;
  private final Set<OperationFuture<?>> pending = ConcurrentHashMap.newKeySet();

  AsyncCalls(int threadCount) {
    executor = new ThreadPoolExecutor(threadCount, threadCount, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(MAX_QUEUED_CALLS), Transport::newDaemonThread);
    executor.allowCoreThreadTimeOut(true);
  }

  private static ScheduledThreadPoolExecutor createTimer() {
    ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(1, Transport::newDaemonThread);
    timer.setRemoveOnCancelPolicy(true);
    timer.setKeepAliveTime(1, TimeUnit.MINUTES);
    timer.allowCoreThreadTimeOut(true);
    return timer;
  }

  <T> CompletableFuture<T> submitCall(Duration timeout, Function<Operation, T> call) {
    Operation operation = new Operation(timeout);
    OperationFuture<T> future = new OperationFuture<>(operation);
    Runnable task = () -> future.runCall(call);
    Future<?> expiry = TIMER.schedule(() -> {
      future.stopCall(new PlimsollException(ErrorKind.UNAVAILABLE, "the timeout has expired"));
      executor.remove(task);
    }, operation.getRemainingNanos() + EXPIRY_DELAY_NANOS, TimeUnit.NANOSECONDS);
    pending.add(future);
    future.whenComplete((value, failure) -> {
      pending.remove(future);
      expiry.cancel(false);
    });
    try {
      executor.execute(task);
    } catch (RejectedExecutionException rejection) {
      future.completeExceptionally(executor.isShutdown()
          ? Pool.newClosedException()
          : new PlimsollException(ErrorKind.THROTTLED, MAX_QUEUED_CALLS + " asynchronous calls are queued"));
    }
    return future;
  }

  /** A call whose commit is in flight ends when its connection does. */
  void close() {
    executor.shutdown();
    PlimsollException failure = Pool.newClosedException();
    pending.forEach(future -> future.stopCall(failure));
  }
}
