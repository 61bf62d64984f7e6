package com.jinhaifreight.plimsoll;

import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import plimsoll.v1.FeedOuterClass.WatchRequest;
import plimsoll.v1.FeedOuterClass.WatchResponse;

/** One Watch call. It has its own connection, so that no transaction queues behind its responses. */
final class WatchStream extends ClientCall.Listener<WatchResponse> {
  private final String address;
  private final ManagedChannel channel;
  private final ClientCall<WatchRequest, WatchResponse> call;
  /** Holds the one requested response, and an empty element at the end of the stream. */
  private final BlockingQueue<Optional<WatchResponse>> responses = new LinkedBlockingQueue<>(2);
  private final SilenceTracer silence = new SilenceTracer();
  private volatile PlimsollException failure;

  WatchStream(Transport transport, String address, WatchRequest request) {
    this.address = address;
    channel = transport.openChannel(address);
    call = channel.newCall(Transport.WATCH, silence.buildCallOptions());
    call.start(this, transport.buildHeaders());
    call.sendMessage(request);
    call.halfClose();
    call.request(1);
  }

  /** Returns an empty value at the end of the feed. It fails once no byte has arrived for maxSilenceMillis. */
  Optional<WatchResponse> receiveResponse(long maxSilenceMillis) {
    Optional<WatchResponse> response = null;
    silence.restartSilence();
    try {
      while (response == null && silence.getSilenceMillis() < maxSilenceMillis) {
        response = responses.poll(maxSilenceMillis - silence.getSilenceMillis(), TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
    if (response == null) {
      throw new PlimsollException(ErrorKind.UNAVAILABLE, "no response from node " + address);
    }
    if (response.isEmpty() && failure != null) {
      throw failure;
    }
    call.request(1);
    return response;
  }

  @Override
  public void onMessage(WatchResponse response) {
    responses.add(Optional.of(response));
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    failure = status.isOk() ? null : PlimsollException.fromStatus(address, status, trailers);
    responses.add(Optional.empty());
  }

  void close() {
    channel.shutdownNow();
  }
}
