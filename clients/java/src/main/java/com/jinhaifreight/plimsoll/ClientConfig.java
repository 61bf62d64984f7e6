package com.jinhaifreight.plimsoll;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** The settings of a {@link Client}. {@link Client#open} copies them. */
public final class ClientConfig {
  final List<String> endpoints;
  Duration timeout = Duration.ofSeconds(30);
  boolean usesTls;
  Path caFile;
  Path certificateFile;
  String token = "";
  int asyncThreadCount = 256;

  /** Takes the HOST:PORT of some nodes, preferably of both sites. The client discovers the others. */
  public ClientConfig(String... endpoints) {
    Limits.checkArgument(endpoints.length > 0, "endpoints is empty");
    this.endpoints = Arrays.stream(endpoints).map(String::strip).toList();
  }

  /** Sets the timeout of each call, including its retries. The default is 30 seconds. */
  public ClientConfig setTimeout(Duration timeout) {
    this.timeout = timeout;
    return this;
  }

  /** Enables TLS, with the JVM's trust store unless {@link #setCaFile} is called. */
  public ClientConfig enableTls() {
    usesTls = true;
    return this;
  }

  /** Enables TLS, and trusts the certificates of a PEM file. */
  public ClientConfig setCaFile(Path caFile) {
    this.caFile = caFile;
    return enableTls();
  }

  /** Enables TLS, and presents the certificate and private key of a PEM file. */
  public ClientConfig setCertificateFile(Path certificateFile) {
    this.certificateFile = certificateFile;
    return enableTls();
  }

  /** Sets a bearer token, which requires TLS. */
  public ClientConfig setToken(String token) {
    this.token = token.strip();
    return this;
  }

  /** Sets how many asynchronous calls run at once. The default is 256. */
  public ClientConfig setAsyncThreadCount(int threadCount) {
    Limits.checkArgument(threadCount > 0, "threadCount is not positive: " + threadCount);
    asyncThreadCount = threadCount;
    return this;
  }
}
