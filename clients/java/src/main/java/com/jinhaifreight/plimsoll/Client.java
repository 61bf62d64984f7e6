package com.jinhaifreight.plimsoll;

import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A thread-safe connection to a deployment. It follows node failures, switchovers and failovers by itself.
 *
 * <p>Every exception except {@link OutcomeUnknownException} means that the call has written nothing, also after a timeout or an interrupt.
 * To keep that true, the future of an asynchronous call refuses {@code cancel} and {@code orTimeout} while its commit is in flight.
 */
public final class Client implements AutoCloseable {
  /** As the maximum age of a standby read, accepts a state of any age. */
  public static final Duration ANY_AGE = Duration.ofMillis(Long.MAX_VALUE);

  private final Pool pool;
  private final AsyncCalls calls;
  private final Duration timeout;
  /** Zero means the lag limit. */
  private final Duration maxAge;

  private Client(Pool pool, AsyncCalls calls, Duration timeout, Duration maxAge) {
    this.pool = pool;
    this.calls = calls;
    this.timeout = timeout;
    this.maxAge = maxAge;
  }

  /** Connects to the endpoints of config, and discovers the other nodes. */
  public static Client open(ClientConfig config) {
    Pool pool = new Pool(config);
    try {
      pool.discoverNodes(new Operation(config.timeout));
    } catch (RuntimeException failure) {
      pool.close();
      throw failure;
    }
    return new Client(pool, new AsyncCalls(config.asyncThreadCount), config.timeout, Duration.ZERO);
  }

  /** Returns a client with another timeout. It shares the connections of this one, so closing either closes both. */
  public Client withTimeout(Duration callTimeout) {
    return new Client(pool, calls, callTimeout, maxAge);
  }

  /**
   * Is {@link #withTimeout} for the age above which a standby read or a new standby snapshot fails with STANDBY_BEHIND.
   * By default that is the deployment's lag limit, also while the limit is lifted. See {@link #ANY_AGE}.
   */
  public Client withMaxAge(Duration standbyMaxAge) {
    Limits.checkArgument(standbyMaxAge.compareTo(Duration.ofMillis(1)) >= 0, "the maximum age is " + standbyMaxAge + ", the minimum is 1 ms");
    return new Client(pool, calls, timeout, standbyMaxAge);
  }

  /**
   * Runs function in a strictly serializable transaction, and commits its writes. After a conflict or a node failure it runs function
   * again, so its other effects must be repeatable. If function throws, nothing is written and the exception propagates.
   */
  public Result<Void> update(Consumer<Transaction> function) {
    return updateAndGet(toFunction(function));
  }

  /** Is {@link #update} for a function with a value. */
  public <T> Result<T> updateAndGet(Function<Transaction, T> function) {
    return new Update(pool, new Operation(timeout)).runAttempts(function);
  }

  public CompletableFuture<Result<Void>> updateAsync(Consumer<Transaction> function) {
    return updateAndGetAsync(toFunction(function));
  }

  public <T> CompletableFuture<Result<T>> updateAndGetAsync(Function<Transaction, T> function) {
    return calls.submitCall(timeout, operation -> new Update(pool, operation).runAttempts(function));
  }

  /** Commits transaction in one round trip, and retries it after conflicts and node failures. */
  public Result<Void> commit(OneShot transaction) {
    return update(attempt -> attempt.writes.addAll(transaction));
  }

  /** Copies transaction before it returns. */
  public CompletableFuture<Result<Void>> commitAsync(OneShot transaction) {
    OneShot copy = new OneShot().addAll(transaction);
    return updateAsync(attempt -> attempt.writes.addAll(copy));
  }

  /** Runs function on the latest snapshot of the primary, and again if that expires. */
  public <T> T view(Function<ReadView, T> function) {
    return runView(new Operation(timeout), false, function);
  }

  public <T> CompletableFuture<T> viewAsync(Function<ReadView, T> function) {
    return calls.submitCall(timeout, operation -> runView(operation, false, function));
  }

  /** Is {@link #view} on the standby. The snapshot is a prefix of the commit order, and no older than this client's earlier ones. */
  public <T> T viewStandby(Function<ReadView, T> function) {
    return runView(new Operation(timeout), true, function);
  }

  public <T> CompletableFuture<T> viewStandbyAsync(Function<ReadView, T> function) {
    return calls.submitCall(timeout, operation -> runView(operation, true, function));
  }

  /**
   * Waits until this client's standby reads include commit. It fails with SNAPSHOT_EXPIRED if a forced promotion has lost that.
   * For a transaction that wrote nothing, it waits for all that it can have read, and fails likewise if its timeline has ended.
   */
  public ReadPoint waitForStandby(ReadPoint commit) {
    return readStandbyPoint(new Operation(timeout), commit);
  }

  public CompletableFuture<ReadPoint> waitForStandbyAsync(ReadPoint commit) {
    return calls.submitCall(timeout, operation -> readStandbyPoint(operation, commit));
  }

  /** Searches the reconciliation log for the IDs of results and unknown outcomes. It scans the log once per 10,000 IDs, so look up many in one call. */
  public LostLookup findLostTransactions(Collection<byte[]> transactionIds) {
    return LostSearch.findTransactions(pool, new Operation(timeout), transactionIds);
  }

  /** Returns the number of shards, for {@link Range#inShard}. */
  public int getShardCount() {
    return pool.shardCount;
  }

  /** Pins the latest state of all shards, and renews the pin in the background. */
  public Snapshot openSnapshot(Snapshot.Options options) {
    return new Snapshot(pool, new Operation(timeout), options, timeout, maxAge);
  }

  /** Returns a feed, which starts at this call by default, and connects in its first {@link ChangeFeed#readBatch}. */
  public ChangeFeed watch(WatchOptions options) {
    return new ChangeFeed(pool, options, timeout);
  }

  /** Closes the connections, those of feeds too. A queued or running call fails with CLOSED or, if its commit is in flight, with OUTCOME_UNKNOWN. */
  @Override
  public void close() {
    pool.close();
    calls.close();
  }

  private static Function<Transaction, Void> toFunction(Consumer<Transaction> consumer) {
    return transaction -> {
      consumer.accept(transaction);
      return null;
    };
  }

  private ReadPoint readStandbyPoint(Operation operation, ReadPoint minimum) {
    Reader reader = new Reader(pool, true, false).setMaxAge(ANY_AGE);
    reader.minimum = minimum.timestamp() == 0 && minimum.timeline() != 0 ? readPrimaryPoint(operation, minimum.timeline()) : minimum;
    reader.sendRead(operation, null, null, Reader::buildBegin);
    return reader.getReadPoint();
  }

  /** Returns a point that includes every earlier read on timeline. */
  private ReadPoint readPrimaryPoint(Operation operation, long timeline) {
    Reader reader = new Reader(pool, false, false);
    reader.sendRead(operation, null, null, Reader::buildBegin);
    if (reader.point.getTimeline() != timeline) {
      throw new PlimsollException(ErrorKind.SNAPSHOT_EXPIRED, "timeline %016x has ended, and what the transaction has read may be lost".formatted(timeline));
    }
    return reader.getReadPoint();
  }

  private <T> T runView(Operation operation, boolean isStandby, Function<ReadView, T> function) {
    Retrier retrier = new Retrier(operation);
    while (true) {
      Transaction attempt = new Transaction(operation, new Reader(pool, isStandby, false).setMaxAge(maxAge), null);
      T value = attempt.runFunction(function);
      if (attempt.getRetryableFailure() == null) {
        return value;
      }
      retrier.waitForRetry(attempt.getRetryableFailure());
    }
  }
}
