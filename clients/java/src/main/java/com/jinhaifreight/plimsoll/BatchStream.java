package com.jinhaifreight.plimsoll;

import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import plimsoll.v1.Kv;

/** One Batch call. Its writer thread combines the queued requests into messages. */
final class BatchStream extends ClientCall.Listener<Kv.BatchResponse> {
  private static final int MAX_QUEUED_REQUESTS = 16_384;
  private static final int MAX_BATCH_REQUESTS = 256;
  private static final int MAX_BATCH_BYTES = 256 << 10;

  private final String address;
  private final ClientCall<Kv.BatchRequest, Kv.BatchResponse> call;
  private final Runnable topologyListener;
  private final BlockingQueue<Kv.Request> queue = new LinkedBlockingQueue<>(MAX_QUEUED_REQUESTS);
  private final Map<Long, CompletableFuture<Kv.Response>> pending = new ConcurrentHashMap<>();
  private final SilenceTracer silence = new SilenceTracer();
  private final AtomicLong lastId = new AtomicLong();
  private final Thread writer = Transport.newDaemonThread(this::writeBatches);
  private long topologyVersion;
  volatile long epoch;
  /** Null while the stream is open. */
  volatile PlimsollException failure;

  BatchStream(String address, ManagedChannel channel, Runnable topologyListener) {
    this.address = address;
    this.topologyListener = topologyListener;
    call = channel.newCall(Transport.BATCH, silence.buildCallOptions());
  }

  void start(Metadata headers) {
    call.start(this, headers);
    call.request(Integer.MAX_VALUE);
    writer.start();
  }

  long getSilenceMillis() {
    return silence.getSilenceMillis();
  }

  /** Queues a request. The future fails only with a PlimsollException. Cancelling it frees the request's memory. */
  CompletableFuture<Kv.Response> sendRequest(Kv.Request.Builder builder) {
    Kv.Request request = builder.setId(lastId.incrementAndGet()).build();
    CompletableFuture<Kv.Response> future = new CompletableFuture<>();
    pending.put(request.getId(), future);
    future.whenComplete((response, error) -> {
      pending.remove(request.getId());
      if (error != null) {
        queue.removeIf(queued -> queued == request);
      }
    });
    if (failure != null) {
      future.completeExceptionally(failure);
    } else if (!queue.offer(request)) {
      future.completeExceptionally(new PlimsollException(ErrorKind.THROTTLED, "the request queue for node " + address + " is full"));
    }
    return future;
  }

  private void writeBatches() {
    try {
      Kv.Request next = null;
      while (failure == null) {
        if (!call.isReady()) {
          LockSupport.parkNanos(Operation.POLL_NANOS);
          continue;
        }
        next = next == null ? queue.take() : next;
        Kv.BatchRequest.Builder batch = Kv.BatchRequest.newBuilder();
        int byteCount = 0;
        do {
          batch.addRequests(next);
          byteCount += next.getSerializedSize();
          next = queue.poll();
        } while (next != null && batch.getRequestsCount() < MAX_BATCH_REQUESTS && byteCount + next.getSerializedSize() <= MAX_BATCH_BYTES);
        call.sendMessage(batch.build());
      }
    } catch (InterruptedException | RuntimeException cause) {
      call.cancel("the writer has stopped", cause);
    }
  }

  @Override
  public void onReady() {
    LockSupport.unpark(writer);
  }

  @Override
  public void onMessage(Kv.BatchResponse batch) {
    call.request(1);
    if (batch.getEpoch() != 0) {
      epoch = batch.getEpoch();
    }
    for (Kv.Response response : batch.getResponsesList()) {
      CompletableFuture<Kv.Response> future = pending.get(response.getId());
      if (future != null) {
        future.complete(response);
      }
    }
    if (batch.getTopologyVersion() != 0 && batch.getTopologyVersion() != topologyVersion) {
      topologyVersion = batch.getTopologyVersion();
      topologyListener.run();
    }
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    failure = PlimsollException.fromStatus(address, status);
    writer.interrupt();
    pending.values().forEach(future -> future.completeExceptionally(failure.withLostReply()));
  }
}
