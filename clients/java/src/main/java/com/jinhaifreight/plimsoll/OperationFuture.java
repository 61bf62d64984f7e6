package com.jinhaifreight.plimsoll;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** A future that a caller can end only by stopping its call. That is refused once a commit is in flight, because it would hide a possible write. */
final class OperationFuture<T> extends CompletableFuture<T> {
  private final Operation operation;

  OperationFuture(Operation operation) {
    this.operation = operation;
  }

  void runCall(Function<Operation, T> call) {
    try {
      super.complete(call.apply(operation));
    } catch (Throwable failure) {
      super.completeExceptionally(failure);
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
