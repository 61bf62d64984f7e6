package com.jinhaifreight.plimsoll;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/** Checks a host name that nodes accept, but the JDK's own check refuses, such as one with an underscore or a final dot. */
final class ExactHostTrustManager extends X509ExtendedTrustManager {
  private static final Integer DNS_NAME_TYPE = 2;

  private final X509TrustManager delegate;
  private final String host;

  ExactHostTrustManager(X509TrustManager delegate, String host) {
    this.delegate = delegate;
    this.host = removeFinalDot(host);
  }

  static boolean isNeededFor(String host) {
    try {
      new SNIHostName(host);
      return false;
    } catch (IllegalArgumentException refusal) {
      // The JDK does check an IPv6 address.
      return !host.contains(":");
    }
  }

  private static String removeFinalDot(String name) {
    return name.replaceFirst("\\.$", "");
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
    delegate.checkServerTrusted(chain, authenticationType);
    Collection<List<?>> names = Objects.requireNonNullElse(chain[0].getSubjectAlternativeNames(), List.of());
    if (names.stream().noneMatch(name -> DNS_NAME_TYPE.equals(name.get(0)) && matchesHost(removeFinalDot((String) name.get(1))))) {
      throw new CertificateException("the node's certificate is not for the host " + host);
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authenticationType, SSLEngine engine) throws CertificateException {
    checkServerTrusted(chain, authenticationType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authenticationType, Socket socket) throws CertificateException {
    checkServerTrusted(chain, authenticationType);
  }

  private boolean matchesHost(String name) {
    return name.equalsIgnoreCase(host) || host.contains(".") && name.equalsIgnoreCase("*" + host.substring(host.indexOf('.')));
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
    throw new CertificateException("a client accepts no connections");
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authenticationType, SSLEngine engine) throws CertificateException {
    checkClientTrusted(chain, authenticationType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authenticationType, Socket socket) throws CertificateException {
    checkClientTrusted(chain, authenticationType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return delegate.getAcceptedIssuers();
  }
}
