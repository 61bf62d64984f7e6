package com.jinhaifreight.plimsoll;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;

/** A future that a caller can end only by stopping its call. That is refused once a commit is in flight, because it would hide a possible write. */
final class OperationFuture<T> extends CompletableFuture<T> {
  /** Completing a future runs its callbacks, which may block. So each gets a thread, and none of those that run calls. */
  private static final Executor COMPLETER = Executors.newCachedThreadPool(Transport::newDaemonThread);

  private final Operation operation;
  /** The monitor of operation guards it. */
  private boolean hasResult;

  OperationFuture(Operation operation) {
    this.operation = operation;
  }

  void runCall(Function<Operation, T> call) {
    try {
      T value = call.apply(operation);
      deliverResult(() -> super.complete(value));
    } catch (Throwable failure) {
      deliverResult(() -> super.completeExceptionally(failure));
    }
  }

  /** Fails the call unless its commit is in flight. It does not block. */
  void stopCall(PlimsollException failure) {
    synchronized (operation) {
      // The lock keeps the cancelled call from reporting its own error first.
      if (operation.tryCancel()) {
        deliverResult(() -> super.completeExceptionally(failure));
      }
    }
  }

  private void deliverResult(Runnable completion) {
    synchronized (operation) {
      if (hasResult || isDone()) {
        return;
      }
      hasResult = true;
    }
    try {
      COMPLETER.execute(completion);
    } catch (OutOfMemoryError noThread) {
      completion.run();
    }
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    return operation.tryCancel() && super.cancel(mayInterruptIfRunning);
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    return operation.tryCancel() && super.completeExceptionally(failure);
  }

  @Override
  public boolean complete(T value) {
    return operation.tryCancel() && super.complete(value);
  }

  @Override
  public CompletableFuture<T> completeAsync(Supplier<? extends T> supplier, Executor executor) {
    CompletableFuture.supplyAsync(supplier, executor).handle((value, failure) -> failure == null ? complete(value) : completeExceptionally(failure));
    return this;
  }

  @Override
  public void obtrudeValue(T value) {
    throw new UnsupportedOperationException("obtrudeValue would hide the outcome of the call");
  }

  @Override
  public void obtrudeException(Throwable failure) {
    throw new UnsupportedOperationException("obtrudeException would hide the outcome of the call");
  }
}
