package com.jinhaifreight.plimsoll;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import plimsoll.v1.Kv;

/**
 * One attempt of a transaction. Reads observe one snapshot and the attempt's earlier writes, which are buffered until the commit.
 * The first PlimsollException fails the attempt, even if the function catches it. Not thread-safe, and valid until the function returns.
 */
public final class Transaction implements ReadView {
  /** Bounds the keys that each locking read reads again. */
  private static final int MAX_REFRESHED_KEYS = 64;

  final OneShot writes = new OneShot();
  final WriteOverlay overlay = new WriteOverlay();
  final Map<ByteString, Long> readVersions = new TreeMap<>(Range.KEY_ORDER);
  Reader reader;
  /** Whether the function itself, and not only the locks of its commit, has used a snapshot. */
  boolean hasOwnReadPoint;
  /** Locks would not outlast the upload of the commit, so it takes none. */
  boolean isUploadSlow;
  /** What the reads have got, if the attempt commits nothing. */
  Durability readDurability = Durability.DEFAULT;

  private final Operation operation;
  /** Null in a read-only transaction. */
  private final AdvisoryLocks locks;
  private final List<ScanIterator> scans = new ArrayList<>();
  /** The values that the last locking read has returned for its locked keys. */
  private final Map<ByteString, Kv.Value> lockedValues = new HashMap<>();
  private PlimsollException failure;
  private boolean isFinished;
  private Long grantTime;

  Transaction(Operation operation, Reader reader, AdvisoryLocks locks) {
    this.operation = operation;
    this.reader = reader;
    this.locks = locks;
  }

  @Override
  public ReadPoint getReadPoint() {
    return reader.getReadPoint();
  }

  @Override
  public List<Optional<Row>> getMany(List<byte[]> keys) {
    return runStep(() -> readRows(keys, false));
  }

  /** Reads key after queueing for its advisory lock, so that the writers of a hot row wait instead of conflicting. */
  public Optional<Row> getForUpdate(byte[] key) {
    return getManyForUpdate(List.of(key)).get(0);
  }

  /** Is {@link #getForUpdate} for all of keys in one round trip. */
  public List<Optional<Row>> getManyForUpdate(List<byte[]> keys) {
    return runStep(() -> {
      Limits.checkArgument(locks != null, "a read-only transaction cannot lock");
      return readRows(keys, true);
    });
  }

  /** Includes the writes made before the iteration starts. The commit validates the part of range that the iteration has covered. */
  @Override
  public Iterable<Row> scan(Range range) {
    return () -> runStep(() -> startScan(range));
  }

  public void put(byte[] key, byte[] value) {
    addWrite(() -> writes.put(key, value));
  }

  public void delete(byte[] key) {
    addWrite(() -> writes.delete(key));
  }

  /** See {@link OneShot#deleteRange}. */
  public void deleteRange(Range range) {
    addWrite(() -> writes.deleteRange(range));
  }

  /** See {@link OneShot#add}. */
  public void add(byte[] key, long amount) {
    addWrite(() -> writes.add(key, amount));
  }

  /** See {@link OneShot#addBounded}. */
  public void addBounded(byte[] key, long amount, long minimum, long maximum) {
    addWrite(() -> writes.addBounded(key, amount, minimum, maximum));
  }

  /** See {@link OneShot#setDurability}. A transaction that writes nothing waits for what it has read. */
  public void setDurability(Durability durability) {
    runStep(() -> writes.setDurability(durability));
  }

  /** Calls function. Its value is valid only if getRetryableFailure then returns null. Any exception ends the transaction. */
  <T> T runFunction(Function<? super Transaction, T> function) {
    reader.pool.checkOpen();
    operation.checkActive();
    try {
      T value = applyFunction(function);
      return runStep(() -> {
        hasOwnReadPoint = reader.hasReadPoint();
        if (!writes.mutations.isEmpty() && !isUploadSlow) {
          acquireLockSet();
        }
        if (writes.mutations.isEmpty() && writes.conditions.isEmpty()) {
          readDurability = confirmReads();
        }
        return value;
      });
    } catch (RuntimeException thrown) {
      if (getRetryableFailure() == null) {
        throw thrown;
      }
      return null;
    } finally {
      isFinished = true;
    }
  }

  private <T> T applyFunction(Function<? super Transaction, T> function) {
    try {
      return function.apply(this);
    } catch (RuntimeException thrown) {
      if (failure == null) {
        runStep(this::confirmReads);
      }
      throw thrown;
    }
  }

  /** Ends an attempt that sends no commit. Its caller may act on the reads, so they must be durable. */
  private Durability confirmReads() {
    boolean isRequired = reader.hasUnconfirmedRows || writes.durability == Kv.Durability.DURABILITY_STANDBY;
    if (!isRequired || !reader.hasReadPoint() || reader.point.getStandby()) {
      return Durability.DEFAULT;
    }
    if (locks != null) {
      locks.releaseAll(reader.pool);
    }
    return StandbyWait.confirmTimeline(reader.pool, operation, reader.point.getTimeline());
  }

  PlimsollException getRetryableFailure() {
    return failure != null && failure.needsNewReadPoint() ? failure : null;
  }

  long getLockedMillis() {
    return grantTime == null ? 0 : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - grantTime);
  }

  Kv.CommitRequest.Builder buildCommitRequest() {
    Kv.CommitRequest.Builder request = Kv.CommitRequest.newBuilder().setReadPoint(reader.point).setLockOwner(locks.owner).setDurability(writes.durability)
        .addAllReadKeys(readVersions.keySet()).addAllConditions(writes.conditions).addAllMutations(writes.mutations);
    long byteCount = writes.byteCount;
    for (ByteString key : readVersions.keySet()) {
      byteCount += key.size();
    }
    for (Kv.KeyRange range : listScannedRanges(false)) {
      request.addReadRanges(range);
      byteCount += range.getStart().size() + range.getEnd().size();
    }
    Limits.checkTransactionSize(request.getReadKeysCount() + request.getReadRangesCount(), byteCount);
    return request;
  }

  List<Kv.KeyRange> listValidatedRanges(boolean includesUnobservedParts) {
    List<Kv.KeyRange> ranges = listScannedRanges(includesUnobservedParts);
    ranges.addAll(writes.listDeletedRanges());
    return ranges;
  }

  private List<Kv.KeyRange> listScannedRanges(boolean includesUnobservedParts) {
    List<Kv.KeyRange> ranges = new ArrayList<>();
    for (ScanIterator scan : scans) {
      scan.getObservedRange().ifPresent(observed -> ranges.add((includesUnobservedParts ? scan.range : observed).toProto()));
    }
    return ranges;
  }

  private <T> T runStep(Supplier<T> step) {
    if (isFinished) {
      throw new PlimsollException(ErrorKind.CLOSED, "the Transaction was used after its function returned");
    }
    if (failure != null) {
      throw failure;
    }
    try {
      return step.get();
    } catch (PlimsollException thrown) {
      failure = thrown;
      throw thrown;
    }
  }

  private void addWrite(Supplier<OneShot> write) {
    runStep(() -> {
      Limits.checkArgument(locks != null, "a read-only transaction cannot write");
      return write.get();
    });
    overlay.addMutation(writes.mutations.get(writes.mutations.size() - 1));
  }

  private Iterator<Row> startScan(Range range) {
    Limits.checkArgument(locks == null || range.shard == null, "a range of one shard can only be scanned in a view or a snapshot");
    acquireLockSet();
    ScanIterator scan = new ScanIterator(range, overlay.copyRange(range), (part, rowCount) -> reader.readPage(operation, part, rowCount));
    if (locks != null) {
      scans.add(scan);
    }
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return runStep(scan::hasNext);
      }

      @Override
      public Row next() {
        return runStep(scan::next);
      }
    };
  }

  private List<Optional<Row>> readRows(List<byte[]> keys, boolean isLocking) {
    List<ByteString> copiedKeys = keys.stream().map(Limits::copyKey).toList();
    Map<ByteString, Kv.Value> stored = fetchValues(copiedKeys.stream().filter(key -> !overlay.isOverwritten(key)).toList(), isLocking);
    return copiedKeys.stream().map(key -> overlay.applyMutations(key, stored.getOrDefault(key, Kv.Value.getDefaultInstance()))).toList();
  }

  /** Reads keys from the snapshot, and adds them to the read set. */
  private Map<ByteString, Kv.Value> fetchValues(List<ByteString> keys, boolean isLocking) {
    if (!isLocking && !keys.isEmpty()) {
      acquireLockSet();
    }
    Map<ByteString, Kv.Value> values = lockedValues;
    if (!lockedValues.keySet().containsAll(keys)) {
      values = isLocking ? lockAndRead(keys) : indexValues(keys, reader.readValues(operation, keys, null, 0));
    }
    if (locks != null) {
      for (ByteString key : keys) {
        readVersions.put(key, values.get(key).getVersion());
      }
    }
    return values;
  }

  /** Locks the keys and ranges of earlier attempts before the first read, so that the snapshot is taken after the grant. */
  private void acquireLockSet() {
    if (locks != null && !locks.isEmpty() && !reader.hasReadPoint()) {
      lockAndRead(List.of());
    }
  }

  /**
   * A snapshot from before the grant would miss the write of the lock's previous owner. So this reads at a new read point,
   * which the transaction adopts if its earlier reads have the same versions there.
   */
  private Map<ByteString, Kv.Value> lockAndRead(List<ByteString> keys) {
    Set<ByteString> keySet = new LinkedHashSet<>(keys);
    locks.keys.stream().limit(reader.hasReadPoint() ? MAX_REFRESHED_KEYS : Long.MAX_VALUE).forEach(keySet::add);
    locks.keys.addAll(keys);
    int lockCount = keySet.size();
    boolean isRefresh = reader.hasReadPoint() && scans.isEmpty() && readVersions.size() <= MAX_REFRESHED_KEYS;
    if (isRefresh) {
      keySet.addAll(readVersions.keySet());
    }
    Reader source = isRefresh ? new Reader(reader.pool, false, true) : reader;
    List<ByteString> requested = List.copyOf(keySet);
    Map<ByteString, Kv.Value> values = indexValues(requested, source.readValues(operation, requested, locks, lockCount));
    grantTime = System.nanoTime();
    if (isRefresh) {
      readVersions.forEach((key, version) -> {
        // Only within a timeline does a version identify a committed value.
        if (source.point.getTimeline() != reader.point.getTimeline() || values.get(key).getVersion() != version) {
          throw new PlimsollException(ErrorKind.CONFLICT, "the key changed after the transaction read it", key);
        }
      });
    }
    reader = source;
    lockedValues.clear();
    requested.subList(0, lockCount).forEach(key -> lockedValues.put(key, values.get(key)));
    return values;
  }

  private static Map<ByteString, Kv.Value> indexValues(List<ByteString> keys, List<Kv.Value> values) {
    Map<ByteString, Kv.Value> valuesByKey = new HashMap<>();
    for (int index = 0; index < keys.size(); index++) {
      valuesByKey.put(keys.get(index), values.get(index));
    }
    return valuesByKey;
  }
}
