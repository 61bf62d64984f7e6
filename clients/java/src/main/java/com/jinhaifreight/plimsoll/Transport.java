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
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import plimsoll.v1.FeedOuterClass.WatchRequest;
import plimsoll.v1.FeedOuterClass.WatchResponse;
import plimsoll.v1.Kv;
import plimsoll.v1.Reconcile.FindLostTransactionsRequest;
import plimsoll.v1.Reconcile.FindLostTransactionsResponse;

/** Creates gRPC channels and call headers with a client's credentials. */
final class Transport {
  static final MethodDescriptor<Kv.BatchRequest, Kv.BatchResponse> BATCH = describeMethod("plimsoll.v1.KeyValue/Batch",
      MethodDescriptor.MethodType.BIDI_STREAMING, Kv.BatchRequest.getDefaultInstance(), Kv.BatchResponse.getDefaultInstance());
  static final MethodDescriptor<WatchRequest, WatchResponse> WATCH = describeMethod("plimsoll.v1.Feed/Watch",
      MethodDescriptor.MethodType.SERVER_STREAMING, WatchRequest.getDefaultInstance(), WatchResponse.getDefaultInstance());
  static final MethodDescriptor<FindLostTransactionsRequest, FindLostTransactionsResponse> FIND_LOST_TRANSACTIONS = describeMethod(
      "plimsoll.v1.Admin/FindLostTransactions", MethodDescriptor.MethodType.UNARY,
      FindLostTransactionsRequest.getDefaultInstance(), FindLostTransactionsResponse.getDefaultInstance());
  private static final int MAX_RESPONSE_BYTES = 128 << 20;

  private final boolean usesTls;
  private final Path caFile;
  private final Path certificateFile;
  private final String token;
  private final Set<ManagedChannel> channels = new HashSet<>();
  private String deploymentId = "";
  private boolean isClosed;

  Transport(ClientConfig config) {
    Limits.checkArgument(config.usesTls || config.token.isEmpty(), "a token requires TLS: call setCaFile or enableTls");
    Limits.checkArgument(config.token.matches("\\p{Print}*"), "the token is not printable ASCII");
    usesTls = config.usesTls;
    caFile = config.caFile;
    certificateFile = config.certificateFile;
    token = config.token;
  }

  static Thread newDaemonThread(Runnable task) {
    Thread thread = new Thread(task, "plimsoll-client");
    thread.setDaemon(true);
    return thread;
  }

  /** Reads the certificate files for each channel, so that a renewed certificate takes effect. */
  ManagedChannel openChannel(String addressText) {
    Address address = Address.parseAddress(addressText);
    @SuppressWarnings("deprecation") // Its replacement is a registry that the whole process shares.
    NettyChannelBuilder builder = NettyChannelBuilder.forTarget(DirectResolver.AUTHORITY).nameResolverFactory(new DirectResolver(address));
    builder.maxInboundMessageSize(MAX_RESPONSE_BYTES).directExecutor().disableRetry();
    return trackChannel(usesTls ? builder.sslContext(loadSslContext(address)) : builder.usePlaintext());
  }

  private synchronized ManagedChannel trackChannel(NettyChannelBuilder builder) {
    if (isClosed) {
      throw Pool.newClosedException();
    }
    channels.removeIf(ManagedChannel::isShutdown);
    ManagedChannel channel = builder.build();
    channels.add(channel);
    return channel;
  }

  /** Closes all channels, which fails their calls. */
  void close() {
    List<ManagedChannel> open;
    synchronized (this) {
      isClosed = true;
      open = List.copyOf(channels);
    }
    open.forEach(ManagedChannel::shutdownNow);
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

  private SslContext loadSslContext(Address address) {
    try {
      X509TrustManager trustManager = loadTrustManager();
      SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK).protocols("TLSv1.3")
          .trustManager(ExactHostTrustManager.isNeededFor(address.host()) ? new ExactHostTrustManager(trustManager, address.host()) : trustManager);
      if (certificateFile != null) {
        PemFile identity = new PemFile(certificateFile);
        builder.keyManager(identity.parsePrivateKey(), identity.certificates);
      }
      return new AlpnSslContext(builder.build(), address);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException failure) {
      throw new PlimsollException(ErrorKind.INVALID_ARGUMENT, "cannot load caFile or certificateFile: " + failure);
    }
  }

  /** Without caFile, it has the JVM's trust store. */
  private X509TrustManager loadTrustManager() throws IOException, GeneralSecurityException {
    KeyStore authorities = null;
    if (caFile != null) {
      authorities = KeyStore.getInstance(KeyStore.getDefaultType());
      authorities.load(null, null);
      for (X509Certificate certificate : new PemFile(caFile).certificates) {
        authorities.setCertificateEntry(Integer.toString(authorities.size()), certificate);
      }
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(authorities);
    return (X509TrustManager) factory.getTrustManagers()[0];
  }

  /** Throws INVALID_ARGUMENT unless openChannel would accept addressText and the certificate files. */
  void checkEndpoint(String addressText) {
    Address address = Address.parseAddress(addressText);
    if (usesTls) {
      loadSslContext(address);
    }
  }

  private static <Q extends Message, R extends Message> MethodDescriptor<Q, R> describeMethod(
      String name, MethodDescriptor.MethodType type, Q request, R response) {
    return MethodDescriptor.newBuilder(ProtoUtils.marshaller(request), ProtoUtils.marshaller(response))
        .setFullMethodName(name).setType(type).build();
  }
}
