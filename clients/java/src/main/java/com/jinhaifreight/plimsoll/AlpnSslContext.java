package com.jinhaifreight.plimsoll;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ApplicationProtocolNegotiator;
import io.netty.handler.ssl.SslContext;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSessionContext;

/** Negotiates HTTP/2 through the JDK's own ALPN API, because Debian's build of Netty has no ALPN for the JDK provider. */
@SuppressWarnings("deprecation")
final class AlpnSslContext extends SslContext {
  private final SslContext delegate;
  /** It replaces the channel's authority as the name that the node's certificate must have. */
  private final Address address;

  AlpnSslContext(SslContext delegate, Address address) {
    this.delegate = delegate;
    this.address = address;
  }

  /** Includes null, which is the protocol that Netty reports to gRPC for an engine that it has not wrapped. */
  @Override
  public ApplicationProtocolNegotiator applicationProtocolNegotiator() {
    return () -> Arrays.asList("h2", null);
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator) {
    return newEngine(allocator, null, -1);
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator, String host, int port) {
    SSLEngine engine = delegate.newEngine(allocator, address.host(), address.port());
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"h2"});
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return engine;
  }

  @Override
  public boolean isClient() {
    return true;
  }

  @Override
  public List<String> cipherSuites() {
    return delegate.cipherSuites();
  }

  @Override
  public long sessionCacheSize() {
    return delegate.sessionCacheSize();
  }

  @Override
  public long sessionTimeout() {
    return delegate.sessionTimeout();
  }

  @Override
  public SSLSessionContext sessionContext() {
    return delegate.sessionContext();
  }
}
