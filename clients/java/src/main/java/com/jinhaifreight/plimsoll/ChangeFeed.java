package com.jinhaifreight.plimsoll;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import plimsoll.v1.FeedOuterClass.WatchRequest;
import plimsoll.v1.FeedOuterClass.WatchResponse;

/** The committed transactions in commit order, without gaps or duplicates, across node and site failures. Only close is thread-safe. */
public final class ChangeFeed implements AutoCloseable {
  private static final long SILENCE_MILLIS = 1500;
  private static final long FALLBACK_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int FALLBACK_ATTEMPTS = 3;
  private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private final Pool pool;
  private final Duration timeout;
  private final WatchRequest.Builder request;
  private final boolean prefersStandby;
  private volatile WatchStream stream;
  private volatile boolean isClosed;
  private Node node;
  private long timeline;
  private long openTime;
  private long responseCount;
  private boolean usesStandby;
  private boolean hasStarted;
  private boolean hasEnded;
  private int failureCount;
  /** The failureCount at which a site refused the current position, or zero. */
  private int refusalIndex;

  ChangeFeed(Pool pool, WatchOptions options, Duration timeout) {
    this.pool = pool;
    this.timeout = timeout;
    request = options.request.clone();
    prefersStandby = options.prefersStandby;
    usesStandby = prefersStandby;
    fixStart();
  }

  /** Gives a request without a start the newest known epoch. Otherwise each attempt would start later than the one before. */
  private void fixStart() {
    boolean hasStart = !request.getResumeToken().isEmpty() || request.getTimeline() != 0 || request.getAfterTimestamp() != 0 || request.getStartWallTime() != 0;
    if (hasStart) {
      return;
    }
    Site site = pool.getLastContact();
    if (site.epoch == 0) {
      throw new PlimsollException(ErrorKind.UNAVAILABLE,
          "the feed has no start, because no node has served since the client opened: watch again later, or pass a start");
    }
    request.setTimeline(site.timeline).setAfterTimestamp(site.epoch << Update.EPOCH_SHIFT).setAllowsEarlierStart(true);
  }

  /**
   * Waits for the next batch, and returns an empty value at the feed's end. The first batch has no transactions, and names the start.
   * It fails with HISTORY_EXPIRED, HISTORY_DIVERGED, or UNAVAILABLE if no node has served the feed for the client's timeout.
   */
  public Optional<ChangeBatch> readBatch() {
    Operation operation = new Operation(timeout);
    Retrier retrier = new Retrier(operation);
    while (!hasEnded) {
      try {
        WatchResponse response = receiveResponse().orElse(null);
        if (response == null) {
          hasEnded = true;
          closeStream();
          break;
        }
        // The node is alive, so the timeout restarts. But every stream starts by naming its position, even if the next batch never crosses the link.
        if (response.getStalled() || responseCount++ > 0) {
          operation = new Operation(timeout);
          retrier = new Retrier(operation);
        }
        if (advancePosition(response)) {
          return Optional.of(ChangeBatch.fromResponse(response));
        }
      } catch (PlimsollException failure) {
        closeStream();
        prepareRetry(failure, retrier);
      }
    }
    return Optional.empty();
  }

  private Optional<WatchResponse> receiveResponse() {
    pool.checkOpen();
    if (isClosed) {
      throw new PlimsollException(ErrorKind.CLOSED, "the ChangeFeed was closed");
    }
    boolean hasUsedFallback = stream != null && usesStandby != prefersStandby && System.nanoTime() - openTime > FALLBACK_NANOS;
    if (hasUsedFallback && failureCount == 0 && !pool.getSite(prefersStandby).isEmpty()) {
      closeStream();
      usesStandby = prefersStandby;
    }
    WatchStream current = stream;
    if (current == null) {
      usesStandby ^= pool.getSite(usesStandby).isEmpty();
      Site site = pool.requireSite(usesStandby);
      node = site.selectNode(null, node);
      timeline = site.timeline;
      openTime = System.nanoTime();
      responseCount = 0;
      current = new WatchStream(pool.transport, node.address, request.build());
      stream = current;
      if (isClosed) {
        current.close();
      }
    }
    // The tolerated silence grows, so that a handshake can cross a lossy link.
    return current.receiveResponse(SILENCE_MILLIS * Math.min(failureCount + 1, 8));
  }

  /** Returns false if response has nothing new. */
  private boolean advancePosition(WatchResponse response) {
    // A replaced primary whose lag limit is lifted never stalls.
    if (response.getStalled() || pool.isSuperseded(timeline)) {
      throw new PlimsollException(ErrorKind.UNAVAILABLE, "the feed of node " + node.address + " has stalled, or its timeline is superseded");
    }
    ByteString token = response.getResumeToken();
    if (token.isEmpty() || hasStarted && token.equals(request.getResumeToken())) {
      return false;
    }
    request.setResumeToken(token).clearTimeline().clearAfterTimestamp().clearStartWallTime().clearAllowsEarlierStart();
    hasStarted = true;
    failureCount = 0;
    refusalIndex = 0;
    return true;
  }

  private void prepareRetry(PlimsollException failure, Retrier retrier) {
    failureCount++;
    boolean isRefusal = failure.getKind() == ErrorKind.HISTORY_EXPIRED || failure.getKind() == ErrorKind.HISTORY_DIVERGED && usesStandby;
    if (isRefusal && refusalIndex == 0) {
      // The other site may have the position: the sites may not reach each other, and a standby may be about to roll back.
      refusalIndex = failureCount;
      usesStandby = !usesStandby;
      return;
    }
    retrier.waitForRetry(failure);
    // Each attempt opens a connection, and a stalled node restarts the backoff of retrier.
    new Operation(timeout).sleepNanos(RECONNECT_DELAY_NANOS * Math.min(failureCount, 20));
    boolean staysOnSite = refusalIndex != 0 && (failure.getKind() == ErrorKind.THROTTLED || failureCount - refusalIndex < FALLBACK_ATTEMPTS);
    if (!staysOnSite) {
      // The preferred site gets two attempts of every three.
      usesStandby = prefersStandby != (failureCount % 3 == 2);
    }
  }

  private void closeStream() {
    WatchStream current = stream;
    stream = null;
    if (current != null) {
      current.close();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    closeStream();
  }
}
