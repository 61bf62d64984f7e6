package com.jinhaifreight.plimsoll;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import plimsoll.v1.Kv;

/** One read-write transaction. It starts a new attempt only when the previous one can never commit. */
final class Update {
  private static final SecureRandom RANDOM = new SecureRandom();
  static final int EPOCH_SHIFT = 16;
  private static final int EPOCH_BYTES = 6;
  private static final int UNIQUE_BYTES = 10;
  /** An ID is valid for 10 s, and its epoch may be a few seconds old when the upload starts. */
  private static final long SLOW_UPLOAD_NANOS = TimeUnit.SECONDS.toNanos(3);
  /** A smaller request takes under 2 s at the lowest rate that a node accepts. */
  private static final int LARGE_REQUEST_BYTES = 128 << 10;

  private final Pool pool;
  private final Operation operation;
  private final AdvisoryLocks locks = new AdvisoryLocks();
  /** The first attempt's timestamp, so that a retried transaction becomes the oldest and wins its lock conflicts. */
  private long priority;
  private int retryCount;
  private boolean hasExpired;
  /** An ID has expired during its upload. Later attempts without reads let the node assign one. */
  private boolean isUploadSlow;
  private boolean hasExpiredLate;
  private Node excludedNode;

  Update(Pool pool, Operation operation) {
    this.pool = pool;
    this.operation = operation;
  }

  <T> Result<T> runAttempts(Function<? super Transaction, T> function) {
    for (Retrier retrier = new Retrier(operation); ; retryCount++) {
      Transaction attempt = new Transaction(operation, new Reader(pool, false, true), locks);
      attempt.isUploadSlow = isUploadSlow;
      PlimsollException failure;
      try {
        T value = attempt.runFunction(function);
        failure = attempt.getRetryableFailure();
        if (failure == null) {
          try {
            return commitAttempt(attempt, value);
          } catch (PlimsollException thrown) {
            failure = thrown;
          }
        }
      } finally {
        locks.releaseAll(pool);
      }
      recordPriority(attempt.reader.point.getTimestamp());
      hasExpired |= failure.getKind() == ErrorKind.SNAPSHOT_EXPIRED;
      if (failure.getKind() == ErrorKind.CONFLICT) {
        locks.recordConflict(failure.detail.getKey(), attempt, priority);
      }
      retrier.waitForRetry(failure);
    }
  }

  private void recordPriority(long timestamp) {
    priority = priority == 0 ? timestamp : priority;
  }

  private <T> Result<T> commitAttempt(Transaction attempt, T value) {
    if (attempt.writes.mutations.isEmpty() && attempt.writes.conditions.isEmpty()) {
      return new Result<>(value, 0, attempt.reader.point.getTimeline(), new byte[0], retryCount + 1, attempt.readDurability);
    }
    Kv.CommitRequest.Builder request = attempt.buildCommitRequest();
    Site site = pool.requireSite(false);
    Node node = site.selectNode(request.getMutationsCount() > 0 ? request.getMutations(0).getKey() : request.getConditions(0).getKey(), excludedNode);
    long startTime = System.nanoTime();
    try {
      long timestamp = request.getReadPoint().getTimestamp();
      if (timestamp == 0) {
        request.setReadPoint(Kv.ReadPoint.newBuilder().setTimeline(site.timeline));
        timestamp = getRecentTimestamp(node, request.getReadPoint());
      }
      recordPriority(timestamp);
      if (attempt.hasOwnReadPoint || !isUploadSlow) {
        request.setTransactionId(newTransactionId(timestamp));
      }
      Kv.CommitResponse response = sendCommit(node, request.setPriority(priority).build());
      ByteString transactionId = request.getTransactionId().isEmpty() ? response.getTransactionId() : request.getTransactionId();
      // The commit has released the locks on its read keys.
      locks.keys.removeAll(attempt.readVersions.keySet());
      return new Result<>(value, response.getCommitTimestamp(), request.getReadPoint().getTimeline(), transactionId.toByteArray(), retryCount + 1,
          Durability.fromResponse(request, response));
    } catch (PlimsollException failure) {
      if (failure.getKind() != ErrorKind.OUTCOME_UNKNOWN) {
        operation.recordAbort();
      }
      if (failure.getKind() == ErrorKind.SNAPSHOT_EXPIRED && System.nanoTime() - startTime >= SLOW_UPLOAD_NANOS) {
        // A small request may have waited behind others. One delay may also be a pause of the process.
        isUploadSlow = hasExpiredLate || request.build().getSerializedSize() >= LARGE_REQUEST_BYTES;
        hasExpiredLate = true;
      }
      excludedNode = failure.getKind() == ErrorKind.UNAVAILABLE ? node : null;
      throw failure;
    }
  }

  private long getRecentTimestamp(Node node, Kv.ReadPoint point) {
    long epoch = node.getEpoch();
    if (epoch != 0 && !hasExpired && node.isResponsive()) {
      return epoch << EPOCH_SHIFT;
    }
    return node.executeRequest(operation, Reader.buildBegin(point), retryCount).getBegin().getReadPoint().getTimestamp();
  }

  private static ByteString newTransactionId(long timestamp) {
    byte[] unique = new byte[UNIQUE_BYTES];
    RANDOM.nextBytes(unique);
    return ByteString.copyFrom(ByteBuffer.allocate(EPOCH_BYTES + UNIQUE_BYTES).putLong(timestamp).put(EPOCH_BYTES, unique).array());
  }

  /** Any exception but OutcomeUnknownException means that request never commits. */
  private Kv.CommitResponse sendCommit(Node node, Kv.CommitRequest request) {
    operation.beginCommit();
    try {
      return node.executeRequest(operation, Kv.Request.newBuilder().setCommit(request), retryCount).getCommit();
    } catch (PlimsollException failure) {
      if (failure.isDefinite()) {
        Limits.checkArgument(!isUnknownRangeDelete(request, failure),
            "the node's release has no range deletes: upgrade all nodes, and run `plimsoll upgrade finalize`");
        throw failure;
      }
      if (failure.detail.getPermanent() || request.getTransactionId().isEmpty()) {
        throw new OutcomeUnknownException(request.getTransactionId(), failure);
      }
      Kv.ResolveResponse outcome = resolveCommit(node, request);
      if (!outcome.getCommitted()) {
        throw new PlimsollException(ErrorKind.UNAVAILABLE, "the attempt was aborted after its reply was lost: " + failure.detail.getMessage());
      }
      return Kv.CommitResponse.newBuilder().setCommitTimestamp(outcome.getCommitTimestamp()).setDurability(outcome.getDurability()).build();
    }
  }

  /** A node below deployment version 4 takes a range delete for a mutation with an empty key. */
  private static boolean isUnknownRangeDelete(Kv.CommitRequest request, PlimsollException failure) {
    return failure.detail.getMessage().equals("a key is empty")
        && request.getMutationsList().stream().allMatch(mutation -> mutation.hasRange() || !mutation.getKey().isEmpty())
        && request.getConditionsList().stream().noneMatch(condition -> condition.getKey().isEmpty());
  }

  private Kv.ResolveResponse resolveCommit(Node failedNode, Kv.CommitRequest commit) {
    Kv.Request.Builder request = Kv.Request.newBuilder().setResolve(Kv.ResolveRequest.newBuilder().setRequest(commit));
    Retrier retrier = new Retrier(operation);
    Node node = failedNode;
    try {
      for (int resolveCount = 0; ; resolveCount++) {
        try {
          node = pool.requireSite(false).selectNode(null, node);
          return node.executeRequest(operation, request, resolveCount).getResolve();
        } catch (PlimsollException failure) {
          boolean isUndecided = failure.getKind() == ErrorKind.OUTCOME_UNKNOWN && !failure.detail.getPermanent();
          retrier.waitForRetry(isUndecided ? new PlimsollException(ErrorKind.UNAVAILABLE, failure.detail.getMessage()) : failure);
        }
      }
    } catch (PlimsollException failure) {
      // A failure of Resolve says nothing about the transaction.
      throw new OutcomeUnknownException(commit.getTransactionId(), failure);
    }
  }
}
