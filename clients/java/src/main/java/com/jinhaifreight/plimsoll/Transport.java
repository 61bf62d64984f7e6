package com.jinhaifreight.plimsoll;

import com.google.protobuf.Message;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import plimsoll.v1.FeedOuterClass.WatchRequest;
import plimsoll.v1.FeedOuterClass.WatchResponse;
import plimsoll.v1.Kv;

/** Creates gRPC channels and call headers with a client's credentials. */
final class Transport {
  static final MethodDescriptor<Kv.BatchRequest, Kv.BatchResponse> BATCH = describeMethod("plimsoll.v1.KeyValue/Batch",
      MethodDescriptor.MethodType.BIDI_STREAMING, Kv.BatchRequest.getDefaultInstance(), Kv.BatchResponse.getDefaultInstance());
  static final MethodDescriptor<WatchRequest, WatchResponse> WATCH = describeMethod("plimsoll.v1.Feed/Watch",
      MethodDescriptor.MethodType.SERVER_STREAMING, WatchRequest.getDefaultInstance(), WatchResponse.getDefaultInstance());
  private static final int MAX_RESPONSE_BYTES = 128 << 20;

  private final SslContext sslContext;
  private final String token;
  private String deploymentId = "";

  Transport(ClientConfig config) {
    Limits.checkArgument(config.usesTls || config.token.isEmpty(), "a token requires TLS: call setCaFile or enableTls");
    token = config.token;
    sslContext = config.usesTls ? loadSslContext(config) : null;
  }

  static Thread newDaemonThread(Runnable task) {
    Thread thread = new Thread(task, "plimsoll-client");
    thread.setDaemon(true);
    return thread;
  }

  ManagedChannel openChannel(String address) {
    try {
      NettyChannelBuilder builder = NettyChannelBuilder.forTarget("dns:///" + address).maxInboundMessageSize(MAX_RESPONSE_BYTES);
      return (sslContext == null ? builder.usePlaintext() : builder.sslContext(sslContext)).directExecutor().disableRetry().build();
    } catch (IllegalArgumentException failure) {
      throw new PlimsollException(ErrorKind.INVALID_ARGUMENT, "the endpoint '" + address + "' is not HOST:PORT: " + failure.getMessage());
    }
  }

  synchronized Metadata buildHeaders() {
    Metadata headers = new Metadata();
    if (!token.isEmpty()) {
      headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
    }
    if (!deploymentId.isEmpty()) {
      headers.put(Metadata.Key.of("plimsoll-deployment-id", Metadata.ASCII_STRING_MARSHALLER), deploymentId);
    }
    return headers;
  }

  /** Binds the client to the first deployment that answers. Returns false for any other. */
  synchronized boolean bindDeployment(String id) {
    if (deploymentId.isEmpty()) {
      deploymentId = id;
    }
    return deploymentId.equals(id);
  }

  private static SslContext loadSslContext(ClientConfig config) {
    try {
      SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK).protocols("TLSv1.3");
      if (config.caFile != null) {
        builder.trustManager(config.caFile.toFile());
      }
      if (config.certificateFile != null) {
        builder.keyManager(config.certificateFile.toFile(), config.certificateFile.toFile());
      }
      return new AlpnSslContext(builder.build());
    } catch (IOException | IllegalArgumentException failure) {
      throw new PlimsollException(ErrorKind.INVALID_ARGUMENT, "cannot load caFile or certificateFile: " + failure.getMessage());
    }
  }

  private static <Q extends Message, R extends Message> MethodDescriptor<Q, R> describeMethod(
      String name, MethodDescriptor.MethodType type, Q request, R response) {
    return MethodDescriptor.newBuilder(ProtoUtils.marshaller(request), ProtoUtils.marshaller(response))
        .setFullMethodName(name).setType(type).build();
  }
}
