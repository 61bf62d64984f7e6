package com.jinhaifreight.plimsoll;

import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.Status;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;

/** Resolves one address. gRPC's own resolver refuses hosts that java.net.URI does, and uses the JVM's HTTP proxy. */
final class DirectResolver extends NameResolver.Factory {
  /** Nodes ignore a call's authority, and TLS checks the host of the address. */
  static final String AUTHORITY = "plimsoll";

  private final Address address;

  DirectResolver(Address address) {
    this.address = address;
  }

  @Override
  public String getDefaultScheme() {
    return AUTHORITY;
  }

  @Override
  public NameResolver newNameResolver(URI target, NameResolver.Args arguments) {
    Executor executor = arguments.getOffloadExecutor();
    return new NameResolver() {
      @Override
      public String getServiceAuthority() {
        return AUTHORITY;
      }

      @Override
      public void start(Listener2 listener) {
        executor.execute(() -> resolveHost(listener));
      }

      @Override
      public void shutdown() {
        // A channel ignores a result that follows its shutdown.
      }
    };
  }

  private void resolveHost(NameResolver.Listener2 listener) {
    try {
      List<EquivalentAddressGroup> groups = Arrays.stream(InetAddress.getAllByName(address.host()))
          .map(resolved -> new EquivalentAddressGroup(new InetSocketAddress(resolved, address.port()))).toList();
      listener.onResult(NameResolver.ResolutionResult.newBuilder().setAddresses(groups).build());
    } catch (UnknownHostException failure) {
      listener.onError(Status.UNAVAILABLE.withDescription("cannot resolve the host").withCause(failure));
    }
  }
}
