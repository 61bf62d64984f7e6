package com.jinhaifreight.plimsoll;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import plimsoll.v1.Kv;

/** A read point that stays readable until it is closed. The nodes keep its tables on disk meanwhile. Thread-safe. */
public final class Snapshot implements ReadView, AutoCloseable {
  private static final int RENEWALS_PER_TTL = 4;
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(2);

  /**
   * The settings of a snapshot.
   *
   * @param standby pins the snapshot on the standby site
   * @param unconfirmed does not wait until the standby has a snapshot of the primary, so a forced promotion can lose its rows
   * @param ttl how long the nodes keep the snapshot after this process has stopped renewing it
   * @param label at most 64 bytes, which {@code plimsoll snapshot list} shows
   */
  public record Options(boolean standby, boolean unconfirmed, Duration ttl, String label) {
    public static final Options PRIMARY = new Options(false, false, Duration.ofMinutes(1), "");
    public static final Options STANDBY = new Options(true, false, Duration.ofMinutes(1), "");
  }

  private final Reader reader;
  private final Options options;
  private final Duration timeout;
  private final Thread renewer = Transport.newDaemonThread(this::renewPin);
  private final AtomicBoolean isClosed = new AtomicBoolean();

  Snapshot(Pool pool, Operation operation, Options options, Duration timeout, Duration maxAge) {
    Limits.checkArgument(options.ttl().toSeconds() >= 1, "ttl is " + options.ttl() + ", the minimum is 1 second");
    this.options = options;
    this.timeout = timeout;
    reader = new Reader(pool, options.standby(), false).setMaxAge(maxAge);
    sendPin(operation, options.ttl());
    renewer.start();
  }

  @Override
  public List<Optional<Row>> getMany(List<byte[]> keys) {
    Operation operation = startOperation();
    List<ByteString> copiedKeys = keys.stream().map(Limits::copyKey).toList();
    List<Optional<Row>> rows = new ArrayList<>();
    if (!keys.isEmpty()) {
      reader.readValues(operation, copiedKeys, null, 0).forEach(value -> rows.add(Row.fromValue(copiedKeys.get(rows.size()), value)));
    }
    return rows;
  }

  /** The client's timeout applies to each page. */
  @Override
  public Iterable<Row> scan(Range range) {
    return () -> new ScanIterator(range, new WriteOverlay(), (part, rowCount) -> reader.readPage(startOperation(), part, rowCount));
  }

  @Override
  public ReadPoint getReadPoint() {
    return reader.getReadPoint();
  }

  /** Releases the snapshot, also on an interrupted thread. If no node answers, it expires after its TTL. */
  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      renewer.interrupt();
      Operation operation = new Operation(RELEASE_TIMEOUT);
      boolean wasInterrupted = false;
      boolean isReleased = false;
      // An interrupt ends a request, so the release is repeated after one.
      do {
        wasInterrupted |= Thread.interrupted();
        try {
          sendPin(operation, Duration.ZERO);
          isReleased = true;
        } catch (PlimsollException ignored) {
          // The pin expires.
        }
      } while (!isReleased && Thread.currentThread().isInterrupted() && operation.getRemainingNanos() > 0);
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private Operation startOperation() {
    if (isClosed.get()) {
      throw new PlimsollException(ErrorKind.CLOSED, "the Snapshot was closed");
    }
    return new Operation(timeout);
  }

  /** Is synchronized, so that the release follows an interrupted renewal. */
  private synchronized void sendPin(Operation operation, Duration ttl) {
    Kv.PinSnapshotRequest.Builder request =
        Kv.PinSnapshotRequest.newBuilder().setTtlMs(TimeUnit.MILLISECONDS.convert(ttl)).setLabel(options.label()).setUnconfirmed(options.unconfirmed());
    reader.sendRead(operation, null, null, point -> Kv.Request.newBuilder().setPinSnapshot(request.setReadPoint(point)));
  }

  private void renewPin() {
    while (!isClosed.get()) {
      try {
        Thread.sleep(TimeUnit.MILLISECONDS.convert(options.ttl()) / RENEWALS_PER_TTL);
        sendPin(new Operation(options.ttl()), options.ttl());
      } catch (InterruptedException interrupt) {
        return;
      } catch (PlimsollException failure) {
        if (failure.getKind() == ErrorKind.SNAPSHOT_EXPIRED || failure.getKind() == ErrorKind.CLOSED) {
          return;
        }
      }
    }
  }
}
