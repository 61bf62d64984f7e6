package com.jinhaifreight.plimsoll;

import io.grpc.CallOptions;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import java.util.concurrent.TimeUnit;

/** Measures the time since a call has received any byte, so that a response that arrives slowly is not silence. */
final class SilenceTracer extends ClientStreamTracer {
  private volatile long lastReceiveTime = System.nanoTime();

  CallOptions buildCallOptions() {
    return CallOptions.DEFAULT.withStreamTracerFactory(new Factory() {
      @Override
      public ClientStreamTracer newClientStreamTracer(StreamInfo info, Metadata headers) {
        return SilenceTracer.this;
      }
    });
  }

  long getSilenceMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastReceiveTime);
  }

  void restartSilence() {
    lastReceiveTime = System.nanoTime();
  }

  @Override
  public void inboundMessage(int sequenceNumber) {
    restartSilence();
  }

  @Override
  public void inboundWireSize(long byteCount) {
    restartSilence();
  }
}
