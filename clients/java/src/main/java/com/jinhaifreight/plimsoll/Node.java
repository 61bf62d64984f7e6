package com.jinhaifreight.plimsoll;

import io.grpc.ManagedChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import plimsoll.v1.Kv;

/** The connection to one node, and the topology that it last reported. */
final class Node {
  /** A healthy node answers a topology request several times in this period. */
  static final long SILENCE_MILLIS = 1000;
  private static final long HANDSHAKE_MILLIS = 10_000;
  private static final long RECONNECT_SILENCE_MILLIS = 23_000;
  /** A node that is cut off from its peers answers topology requests, but fails every other. */
  private static final int AVOIDANCE_FAILURE_COUNT = 3;
  private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  final String address;
  /** Null unless the node is connected. */
  volatile Kv.GetTopologyResponse topology;
  /** The reason for the last disconnection, or null. */
  volatile PlimsollException failure;

  private final Pool pool;
  private final AtomicBoolean isProbing = new AtomicBoolean();
  private final AtomicInteger consecutiveFailureCount = new AtomicInteger();
  private volatile long lastFailureTime;
  private volatile ManagedChannel channel;
  private volatile BatchStream stream;

  Node(Pool pool, String address) {
    this.pool = pool;
    this.address = address;
  }

  /** Reconnects if necessary, and requests the topology. Calls must not overlap. */
  void checkConnection() {
    long maxSilenceMillis = topology == null ? HANDSHAKE_MILLIS : RECONNECT_SILENCE_MILLIS;
    if (stream == null || stream.failure != null || stream.getSilenceMillis() > maxSilenceMillis) {
      // A new channel avoids gRPC's reconnection backoff, which grows to two minutes.
      close();
      channel = pool.transport.openChannel(address);
      BatchStream opened = new BatchStream(address, channel, this::requestTopology);
      opened.start(pool.transport.buildHeaders());
      stream = opened;
    }
    requestTopology();
  }

  private void requestTopology() {
    if (stream == null || isProbing.getAndSet(true)) {
      return;
    }
    stream.sendRequest(Kv.Request.newBuilder().setGetTopology(Kv.GetTopologyRequest.getDefaultInstance())).whenComplete((response, error) -> {
      if (error != null || response.hasError()) {
        pool.recordFailure(this, error != null ? (PlimsollException) error : PlimsollException.fromError(response.getError()));
      } else {
        pool.recordTopology(this, response.getGetTopology());
      }
      isProbing.set(false);
    });
  }

  boolean isResponsive() {
    return stream.failure == null && stream.getSilenceMillis() < SILENCE_MILLIS;
  }

  /** Whether the node has just failed several requests, so that others are preferred. */
  boolean isAvoided() {
    return consecutiveFailureCount.get() >= AVOIDANCE_FAILURE_COUNT && System.nanoTime() - lastFailureTime < AVOIDANCE_NANOS;
  }

  private void recordResponse(Kv.Response response) {
    Kv.Error.Code code = response.getError().getCode();
    if (!response.hasError() && consecutiveFailureCount.get() != 0) {
      consecutiveFailureCount.set(0);
    } else if (code == Kv.Error.Code.UNAVAILABLE || code == Kv.Error.Code.OUTCOME_UNKNOWN || code == Kv.Error.Code.WRONG_SITE) {
      lastFailureTime = System.nanoTime();
      consecutiveFailureCount.updateAndGet(count -> Math.min(count + 1, AVOIDANCE_FAILURE_COUNT));
    }
  }

  long getEpoch() {
    return stream.epoch;
  }

  CompletableFuture<Kv.Response> sendRequest(Kv.Request.Builder request) {
    return stream.sendRequest(request);
  }

  /** Sends request and waits for its response. The tolerated silence doubles with retryCount, so that a lossy link makes progress. */
  Kv.Response executeRequest(Operation operation, Kv.Request.Builder request, int retryCount) {
    operation.checkActive();
    BatchStream current = stream;
    CompletableFuture<Kv.Response> future = current.sendRequest(request);
    long maxSilenceMillis = SILENCE_MILLIS << Math.min(retryCount, 5);
    do {
      try {
        Kv.Response response = future.get(Math.min(Operation.POLL_NANOS, operation.getRemainingNanos()), TimeUnit.NANOSECONDS);
        recordResponse(response);
        if (response.hasError()) {
          throw PlimsollException.fromError(response.getError());
        }
        return response;
      } catch (ExecutionException error) {
        throw (PlimsollException) error.getCause();
      } catch (InterruptedException interrupt) {
        Thread.currentThread().interrupt();
      } catch (TimeoutException timeout) {
        // On this stream, a Resolve would only queue behind the commit, and its ID could be forgotten meanwhile.
        if (current.getSilenceMillis() > maxSilenceMillis && (!request.hasCommit() || pool.getSite(false).hasResponsiveNodeBeside(this))) {
          break;
        }
      }
    } while (!operation.hasEnded());
    if (request.hasPinSnapshot() && !request.getPinSnapshot().getReadPoint().getPinned()) {
      future.thenAccept(response -> releaseAbandonedPin(current, response));
    } else {
      future.cancel(false);
    }
    throw new PlimsollException(ErrorKind.UNAVAILABLE, "no response from node " + address).withLostReply();
  }

  /** Releases a new snapshot whose caller has stopped waiting. Only the response names it. If the release fails, the pin expires. */
  private static void releaseAbandonedPin(BatchStream stream, Kv.Response response) {
    if (response.hasPinSnapshot()) {
      stream.sendRequest(Kv.Request.newBuilder().setPinSnapshot(Kv.PinSnapshotRequest.newBuilder().setReadPoint(response.getPinSnapshot().getReadPoint())));
    }
  }

  private void close() {
    if (channel != null) {
      channel.shutdownNow();
    }
  }
}
