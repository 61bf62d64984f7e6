package com.jinhaifreight.plimsoll;

import com.google.protobuf.ByteString;
import plimsoll.v1.Kv;

/** The wait for the standby in a transaction that commits nothing. */
final class StandbyWait {
  private StandbyWait() {}

  /** Waits until the commits of timeline so far are durable. Throws SNAPSHOT_EXPIRED if it has ended. */
  static Durability confirmTimeline(Pool pool, Operation operation, long timeline) {
    Kv.CommitRequest commit = Kv.CommitRequest.newBuilder()
        .setReadPoint(Kv.ReadPoint.newBuilder().setTimeline(timeline)).setDurability(Kv.Durability.DURABILITY_STANDBY).build();
    Retrier retrier = new Retrier(operation);
    Node node = null;
    Kv.CommitResponse response = null;
    for (int retryCount = 0; response == null; retryCount++) {
      try {
        node = pool.requireSite(false).selectNode(null, node);
        response = node.executeRequest(operation, Kv.Request.newBuilder().setCommit(commit), retryCount).getCommit();
      } catch (PlimsollException failure) {
        if (failure.getKind() == ErrorKind.SNAPSHOT_EXPIRED || failure.getKind() == ErrorKind.INVALID_ARGUMENT) {
          throw failure;
        }
        waitForRetry(retrier, failure);
      }
    }
    return Durability.fromResponse(commit, response);
  }

  private static void waitForRetry(Retrier retrier, PlimsollException failure) {
    try {
      retrier.waitForRetry(failure.isDefinite() ? failure : new PlimsollException(ErrorKind.UNAVAILABLE, failure.detail.getMessage()));
    } catch (PlimsollException cause) {
      throw new OutcomeUnknownException(ByteString.EMPTY,
          new PlimsollException(ErrorKind.UNAVAILABLE, "the standby has not confirmed what it has read: " + cause.detail.getMessage()));
    }
  }
}
