package com.jinhaifreight.plimsoll;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A future that refuses cancel and orTimeout while a commit is in flight, because their exceptions would hide a possible write. */
final class OperationFuture<T> extends CompletableFuture<T> {
  private final Operation operation;

  OperationFuture(Operation operation) {
    this.operation = operation;
  }

  void runCall(Function<Operation, T> call) {
    try {
      complete(call.apply(operation));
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
}
