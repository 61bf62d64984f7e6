package com.jinhaifreight.plimsoll;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import plimsoll.v1.Kv;

/** Issues reads at one read point, which its first response fixes. Once pinned it is immutable, and so thread-safe. */
final class Reader {
  private static final int MAX_KEYS_PER_GET = 10_000;
  private static final int MAX_KEY_BYTES_PER_GET = 4 << 20;
  /** Lets other nodes answer, because one that is cut off from its site knows only an old cut. */
  private static final int MAX_STANDBY_BEHIND_RETRIES = 3;

  final Pool pool;
  /** Permits a read point that is bound to a shard's leader, which saves a round trip. It is set exactly in an update. */
  final boolean mayBind;
  /** Has a zero timestamp until the first response. */
  Kv.ReadPoint point;
  /** A commit that a standby read must include. */
  ReadPoint minimum = new ReadPoint(0, 0);
  /** A read has left its wait for the standby to the end of the update. Only the readers with mayBind do that. */
  boolean hasUnconfirmedRows;
  private boolean checksFloor;

  Reader(Pool pool, boolean isStandby, boolean mayBind) {
    this.pool = pool;
    this.mayBind = mayBind;
    point = Kv.ReadPoint.newBuilder().setStandby(isStandby).build();
  }

  /** Applies to the choice of a standby's read point. Zero means the lag limit. */
  Reader setMaxAge(Duration maxAge) {
    if (point.getStandby()) {
      point = (maxAge.compareTo(Client.ANY_AGE) >= 0 ? point.toBuilder().setAnyAge(true) : point.toBuilder().setMaxAgeMs(maxAge.toMillis())).build();
    }
    return this;
  }

  boolean hasReadPoint() {
    return point.getTimestamp() != 0;
  }

  ReadPoint getReadPoint() {
    return new ReadPoint(point.getTimestamp(), point.getTimeline(), Duration.ofMillis(point.getAgeMs()));
  }

  static Kv.Request.Builder buildBegin(Kv.ReadPoint requested) {
    return Kv.Request.newBuilder().setBegin(Kv.BeginRequest.newBuilder().setReadPoint(requested));
  }

  /** Returns as many of keys, from offset, as one Get may have. */
  static List<ByteString> takeKeyChunk(List<ByteString> keys, int offset) {
    int end = offset;
    long byteCount = 0;
    while (end < Math.min(keys.size(), offset + MAX_KEYS_PER_GET) && byteCount + keys.get(end).size() <= MAX_KEY_BYTES_PER_GET) {
      byteCount += keys.get(end++).size();
    }
    return keys.subList(offset, end);
  }

  /** Reads keys. Unless locks is null, it first locks the first lockCount of them. */
  List<Kv.Value> readValues(Operation operation, List<ByteString> keys, AdvisoryLocks locks, int lockCount) {
    List<Kv.Value> values = new ArrayList<>(keys.size());
    do {
      int offset = values.size();
      List<ByteString> chunk = takeKeyChunk(keys, offset);
      boolean isLocking = locks != null && offset < Math.max(lockCount, 1);
      Kv.GetResponse response = sendRead(operation, chunk.isEmpty() ? null : chunk.get(0), isLocking ? locks : null, requested -> {
        Kv.GetRequest.Builder request = Kv.GetRequest.newBuilder().addAllKeys(chunk).setReadPoint(requested)
            .setBindToLeader(mayBind).setDefersStandbyWait(mayBind);
        if (isLocking) {
          locks.fillRequest(operation, request.setUnlockedKeyCount(Math.max(0, offset + chunk.size() - lockCount)));
        }
        return Kv.Request.newBuilder().setGet(request);
      }).getGet();
      if (response.getValuesCount() < Math.min(1, chunk.size()) || response.getValuesCount() > chunk.size()) {
        throw new PlimsollException(ErrorKind.UNAVAILABLE, "the node returned " + response.getValuesCount() + " values for " + chunk.size() + " keys");
      }
      if (isLocking) {
        locks.priority = response.getLockPriority();
      }
      values.addAll(response.getValuesList());
    } while (values.size() < keys.size());
    return values;
  }

  Kv.ScanResponse readPage(Operation operation, Range range, int rowCount) {
    Kv.ScanRequest.Builder request = Kv.ScanRequest.newBuilder().setRange(range.toProto()).setLimit(rowCount).setReverse(range.isReverse)
        .setBindToLeader(mayBind).setDefersStandbyWait(mayBind);
    Kv.ScanResponse response =
        sendRead(operation, range.start, null, requested -> Kv.Request.newBuilder().setScan(request.setReadPoint(requested))).getScan();
    Limits.checkArgument(response.getReverse() == range.isReverse,
        "the node's release has no reverse scans: upgrade all nodes, and run `plimsoll upgrade finalize`");
    return response;
  }

  /** Retries an idempotent request until it has an answer, whose read point it adopts. routingKey and locks may be null. */
  Kv.Response sendRead(Operation operation, ByteString routingKey, AdvisoryLocks locks, Function<Kv.ReadPoint, Kv.Request.Builder> buildRequest) {
    Retrier retrier = new Retrier(operation);
    Map<Long, Long> floors = point.getStandby() && !hasReadPoint() ? pool.standbyFloor.copyTimestamps() : Map.of();
    if (!floors.isEmpty() && pool.standbyFloor.needsCheck) {
      checkPointExists(operation, minimum, floors);
    }
    Node node = null;
    for (int retryCount = 0; ; retryCount++) {
      try {
        Site site = pool.requireSite(point.getStandby());
        node = site.selectNode(routingKey, node);
        Kv.Response response = node.executeRequest(operation, buildRequest.apply(buildRequestPoint(site.timeline, floors)), retryCount);
        checkPreviousFloor(operation, getResponsePoint(response).getTimeline(), floors);
        adoptReadPoint(getResponsePoint(response), floors);
        if (response.getGet().getHasUnconfirmedRows() || response.getScan().getHasUnconfirmedRows()) {
          hasUnconfirmedRows = true;
        }
        return response;
      } catch (PlimsollException failure) {
        if (hasReadPoint() && failure.needsNewReadPoint()) {
          throw failure;
        }
        if (locks != null && failure.detail.getLockPriority() != 0) {
          locks.priority = failure.detail.getLockPriority();
        }
        if (failure.getKind() == ErrorKind.STANDBY_BEHIND && retryCount < MAX_STANDBY_BEHIND_RETRIES) {
          continue;
        }
        if (failure.getKind() == ErrorKind.UNAVAILABLE) {
          pool.standbyFloor.needsCheck |= !floors.isEmpty();
          checkPointExists(operation, point.getStandby() && hasReadPoint() ? getReadPoint() : minimum, floors);
        } else {
          node = null;
        }
        retrier.waitForRetry(failure);
      }
    }
  }

  /**
   * Throws SNAPSHOT_EXPIRED if the primary knows that its history lacks required, and HISTORY_DIVERGED if it lacks the floor. A new
   * timeline has no standby to ask until the rejoin, and a standby cannot tell an abandoned timeline from a later one.
   */
  private void checkPointExists(Operation operation, ReadPoint required, Map<Long, Long> floors) {
    Site primary = pool.getSite(false);
    boolean isOfOtherTimeline = required.timestamp() != 0 && required.timeline() != 0 && required.timeline() != primary.timeline;
    if (primary.isEmpty() || !isOfOtherTimeline && !floors.containsKey(primary.timeline)) {
      return;
    }
    Kv.ReadPoint requested = isOfOtherTimeline
        ? Kv.ReadPoint.newBuilder().setTimeline(required.timeline()).setMinTimestamp(required.timestamp()).build()
        : Kv.ReadPoint.getDefaultInstance();
    Kv.Response response;
    try {
      // A silent primary must leave time for the standby.
      response = primary.selectNode(null, null).executeRequest(new Operation(Duration.ofNanos(operation.getRemainingNanos() / 2)), buildBegin(requested), 0);
    } catch (PlimsollException failure) {
      if (isOfOtherTimeline && failure.getKind() == ErrorKind.SNAPSHOT_EXPIRED) {
        throw failure;
      }
      return;
    }
    pool.standbyFloor.checkPrimaryPoint(response.getBegin().getReadPoint(), floors);
  }

  /** Precedes the first standby read on timeline. It fails once if that lacks the floor of the previous one, as after a restore. */
  private void checkPreviousFloor(Operation operation, long timeline, Map<Long, Long> floors) {
    long previous = pool.standbyFloor.lastTimeline;
    if (checksFloor || floors.containsKey(timeline) || !floors.containsKey(previous)) {
      return;
    }
    Reader reader = new Reader(pool, true, false).setMaxAge(Client.ANY_AGE);
    reader.minimum = new ReadPoint(floors.get(previous), previous);
    reader.checksFloor = true;
    try {
      reader.sendRead(operation, null, null, Reader::buildBegin);
    } catch (PlimsollException failure) {
      throw failure.getKind() == ErrorKind.SNAPSHOT_EXPIRED ? pool.standbyFloor.removeLostTimestamp(previous, floors.get(previous)) : failure;
    }
  }

  private Kv.ReadPoint buildRequestPoint(long timeline, Map<Long, Long> floors) {
    if (hasReadPoint()) {
      return point;
    }
    if (minimum.timestamp() != 0 && minimum.timeline() != 0 && minimum.timeline() != timeline) {
      // Only the node knows whether its timeline has inherited the commit.
      return point.toBuilder().setTimeline(minimum.timeline()).setMinTimestamp(minimum.timestamp()).build();
    }
    return point.toBuilder().setTimeline(timeline).setMinTimestamp(StandbyFloor.selectLater(minimum.timestamp(), floors.getOrDefault(timeline, 0L))).build();
  }

  private void adoptReadPoint(Kv.ReadPoint received, Map<Long, Long> floors) {
    if (hasReadPoint()) {
      if (mayBind) {
        point = (received.hasBinding() ? point.toBuilder().setBinding(received.getBinding()) : point.toBuilder().clearBinding()).build();
      }
      return;
    }
    if (point.getStandby()) {
      if (Long.compareUnsigned(received.getTimestamp(), floors.getOrDefault(received.getTimeline(), 0L)) < 0) {
        throw new PlimsollException(ErrorKind.UNAVAILABLE, "the standby node is behind an earlier standby read of this client");
      }
      pool.standbyFloor.recordPoint(received);
    }
    point = received.toBuilder().setStandby(point.getStandby()).build();
  }

  private static Kv.ReadPoint getResponsePoint(Kv.Response response) {
    if (response.hasGet()) {
      return response.getGet().getReadPoint();
    }
    if (response.hasScan()) {
      return response.getScan().getReadPoint();
    }
    return response.hasPinSnapshot() ? response.getPinSnapshot().getReadPoint() : response.getBegin().getReadPoint();
  }
}
