package com.jinhaifreight.plimsoll;

import static org.junit.Assert.assertArrayEquals;
import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertFalse;
import static org.junit.Assert.assertNotEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.After;
import org.junit.Before;
import org.junit.Test;
import plimsoll.v1.Kv;

/** Checks the outcome contract against a node with scripted replies. */
public final class CommitOutcomeTest {
  private static final OneShot INCREMENT = new OneShot().add(new byte[] {'k'}, 1);
  private static final long COMMIT_TIMESTAMP = 7 << 16;

  /** A request that the test has to answer. */
  private record Exchange(Kv.Request request, ServerCall<Kv.BatchRequest, Kv.BatchResponse> call) {
    void sendResponse(Kv.Response.Builder response) {
      synchronized (call) {
        call.sendMessage(Kv.BatchResponse.newBuilder().setEpoch(6).addResponses(response.setId(request.getId())).build());
      }
    }

    void sendError(Kv.Error.Code code) {
      sendResponse(Kv.Response.newBuilder().setError(Kv.Error.newBuilder().setCode(code)));
    }

    void sendOutcome(boolean isCommitted) {
      assertTrue(request.hasResolve());
      sendResponse(Kv.Response.newBuilder().setResolve(Kv.ResolveResponse.newBuilder().setCommitted(isCommitted).setCommitTimestamp(COMMIT_TIMESTAMP)));
    }

    void sendCommit() {
      assertTrue(request.hasCommit());
      sendResponse(Kv.Response.newBuilder().setCommit(Kv.CommitResponse.newBuilder().setCommitTimestamp(COMMIT_TIMESTAMP)));
    }
  }

  private final BlockingQueue<Exchange> exchanges = new LinkedBlockingQueue<>();
  private Server server;
  private Client client;

  @Before
  public void startNode() throws IOException {
    server = NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
        .addService(ServerServiceDefinition.builder("plimsoll.v1.KeyValue").addMethod(Transport.BATCH, this::serveStream).build()).build().start();
    client = Client.open(new ClientConfig("127.0.0.1:" + server.getPort()).setAsyncThreadCount(1));
  }

  @After
  public void stopNode() {
    client.close();
    server.shutdownNow();
  }

  private ServerCall.Listener<Kv.BatchRequest> serveStream(ServerCall<Kv.BatchRequest, Kv.BatchResponse> call, Metadata headers) {
    call.sendHeaders(new Metadata());
    call.request(Integer.MAX_VALUE);
    return new ServerCall.Listener<>() {
      @Override
      public void onMessage(Kv.BatchRequest batch) {
        for (Kv.Request request : batch.getRequestsList()) {
          Exchange exchange = new Exchange(request, call);
          if (request.hasGetTopology()) {
            exchange.sendResponse(Kv.Response.newBuilder().setGetTopology(Kv.GetTopologyResponse.newBuilder().setRole(Kv.SiteRole.PRIMARY).addTimelines(1)));
          } else {
            exchanges.add(exchange);
          }
        }
      }
    };
  }

  private Exchange takeExchange() throws InterruptedException {
    return Objects.requireNonNull(exchanges.poll(20, TimeUnit.SECONDS), "no request has arrived");
  }

  private static PlimsollException getFailure(CompletableFuture<?> future) {
    return (PlimsollException) assertThrows(ExecutionException.class, future::get).getCause();
  }

  @Test
  public void resolvesCommitAfterStreamFailure() throws Exception {
    CompletableFuture<Result<Void>> future = client.commitAsync(INCREMENT);
    Exchange commit = takeExchange();
    synchronized (commit.call()) {
      commit.call().close(Status.UNAVAILABLE, new Metadata());
    }
    Exchange resolve = takeExchange();
    assertEquals(commit.request().getCommit(), resolve.request().getResolve().getRequest());
    resolve.sendOutcome(true);
    assertEquals(COMMIT_TIMESTAMP, future.get().commitTimestamp());
    assertEquals(1, future.get().attemptCount());
  }

  @Test
  public void retriesWithNewIdOnlyAfterAbort() throws Exception {
    CompletableFuture<Result<Void>> future = client.commitAsync(INCREMENT);
    Exchange first = takeExchange();
    first.sendError(Kv.Error.Code.CODE_UNSPECIFIED);
    takeExchange().sendError(Kv.Error.Code.OUTCOME_UNKNOWN);
    takeExchange().sendOutcome(false);
    Exchange second = takeExchange();
    assertNotEquals(first.request().getCommit().getTransactionId(), second.request().getCommit().getTransactionId());
    second.sendCommit();
    assertEquals(2, future.get().attemptCount());
  }

  @Test
  public void reportsUnknownOutcomeIfResolveIsDenied() throws Exception {
    CompletableFuture<Result<Void>> future = client.commitAsync(INCREMENT);
    takeExchange().sendError(Kv.Error.Code.OUTCOME_UNKNOWN);
    takeExchange().sendError(Kv.Error.Code.UNAUTHENTICATED);
    assertEquals(OutcomeUnknownException.class, getFailure(future).getClass());
  }

  private String getMessageAfterEmptyKeyError(OneShot transaction) throws InterruptedException {
    CompletableFuture<Result<Void>> future = client.commitAsync(transaction);
    Exchange exchange = takeExchange();
    if (exchange.request().hasBegin()) {
      Kv.ReadPoint point = Kv.ReadPoint.newBuilder().setTimestamp(COMMIT_TIMESTAMP).setTimeline(1).build();
      exchange.sendResponse(Kv.Response.newBuilder().setBegin(Kv.BeginResponse.newBuilder().setReadPoint(point)));
      exchange = takeExchange();
    }
    assertTrue(exchange.request().hasCommit());
    exchange.sendResponse(Kv.Response.newBuilder().setError(Kv.Error.newBuilder().setCode(Kv.Error.Code.INVALID_ARGUMENT).setMessage("a key is empty")));
    return getFailure(future).getMessage();
  }

  @Test
  public void explainsRangeDeleteThatOlderReleaseRefuses() throws Exception {
    Range range = Range.ofPrefix(new byte[] {'k'});
    assertTrue(getMessageAfterEmptyKeyError(new OneShot().deleteRange(range)).contains("has no range deletes"));
    assertEquals("INVALID_ARGUMENT: a key is empty", getMessageAfterEmptyKeyError(new OneShot().deleteRange(range).delete(new byte[0])));
  }

  @Test
  public void reportsUnknownOutcomeAfterInterrupt() throws Exception {
    CompletableFuture<Thread> worker = new CompletableFuture<>();
    CompletableFuture<Result<Void>> future = client.updateAsync(transaction -> {
      worker.complete(Thread.currentThread());
      transaction.delete(new byte[1]);
    });
    Exchange commit = takeExchange();
    worker.get().interrupt();
    assertArrayEquals(commit.request().getCommit().getTransactionId().toByteArray(), ((OutcomeUnknownException) getFailure(future)).getTransactionId());
  }

  @Test
  public void reportsUnknownOutcomeAfterClose() throws Exception {
    CompletableFuture<Result<Void>> future = client.commitAsync(INCREMENT);
    takeExchange();
    client.close();
    assertEquals(ErrorKind.OUTCOME_UNKNOWN, getFailure(future).getKind());
    assertEquals(ErrorKind.CLOSED, getFailure(client.commitAsync(INCREMENT)).getKind());
  }

  @Test(timeout = 60_000)
  public void endsQueuedAndBlockedCallsAtTimeoutOrClose() throws Exception {
    CompletableFuture<Void> gate = new CompletableFuture<>();
    CompletableFuture<Result<Void>> blocked = client.withTimeout(Duration.ofHours(1)).updateAsync(transaction -> gate.join());
    CompletableFuture<Result<Void>> queued = client.withTimeout(Duration.ofHours(1)).commitAsync(INCREMENT);
    CompletableFuture<Result<Void>> expired = client.withTimeout(Duration.ofMillis(50)).commitAsync(INCREMENT);
    assertEquals(ErrorKind.UNAVAILABLE, getFailure(expired).getKind());
    // These callbacks block the thread that completes their future.
    CompletableFuture<Throwable> firstFailure = new CompletableFuture<>();
    CompletableFuture<Throwable> secondFailure = new CompletableFuture<>();
    blocked.whenComplete((result, failure) -> recordAndWait(firstFailure, failure, gate));
    queued.whenComplete((result, failure) -> recordAndWait(secondFailure, failure, gate));
    client.close();
    assertEquals(ErrorKind.CLOSED, ((PlimsollException) firstFailure.get()).getKind());
    assertEquals(ErrorKind.CLOSED, ((PlimsollException) secondFailure.get()).getKind());
    gate.complete(null);
  }

  private static void recordAndWait(CompletableFuture<Throwable> record, Throwable failure, CompletableFuture<Void> gate) {
    record.complete(failure);
    gate.join();
  }

  @Test
  public void releasesSnapshotThatIsPinnedAfterInterrupt() throws Exception {
    Thread opener = new Thread(() -> assertThrows(PlimsollException.class, () -> client.openSnapshot(Snapshot.Options.PRIMARY)));
    opener.start();
    Exchange pin = takeExchange();
    opener.interrupt();
    opener.join();
    Kv.ReadPoint point = Kv.ReadPoint.newBuilder().setTimestamp(COMMIT_TIMESTAMP).setTimeline(1).setPinned(true).setPinId(9).build();
    pin.sendResponse(Kv.Response.newBuilder().setPinSnapshot(Kv.PinSnapshotResponse.newBuilder().setReadPoint(point)));
    assertEquals(Kv.PinSnapshotRequest.newBuilder().setReadPoint(point).build(), takeExchange().request().getPinSnapshot());
  }

  @Test
  public void refusesCancellationDuringCommit() throws Exception {
    CompletableFuture<Result<Void>> future = client.commitAsync(INCREMENT);
    Exchange commit = takeExchange();
    assertFalse(future.cancel(true));
    assertFalse(future.completeExceptionally(new TimeoutException()));
    assertFalse(future.complete(null));
    assertFalse(future.completeAsync(() -> null, Runnable::run).isDone());
    assertThrows(UnsupportedOperationException.class, () -> future.obtrudeValue(null));
    commit.sendCommit();
    assertEquals(COMMIT_TIMESTAMP, future.get().commitTimestamp());
  }

  @Test
  public void sendsNoCommitAfterCancellation() throws Exception {
    CompletableFuture<Void> started = new CompletableFuture<>();
    CompletableFuture<Void> cancelled = new CompletableFuture<>();
    CompletableFuture<Result<Void>> future = client.updateAsync(transaction -> {
      transaction.delete(new byte[1]);
      started.complete(null);
      cancelled.join();
    });
    started.get();
    assertTrue(future.cancel(false));
    cancelled.complete(null);
    // The client has one thread, so this commit follows the end of the cancelled call.
    client.commitAsync(INCREMENT);
    assertEquals(Kv.Mutation.Kind.ADD, takeExchange().request().getCommit().getMutations(0).getKind());
  }
}
