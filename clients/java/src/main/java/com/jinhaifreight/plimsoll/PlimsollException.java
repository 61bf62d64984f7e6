package com.jinhaifreight.plimsoll;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.protobuf.StatusProto;
import java.util.Objects;
import plimsoll.v1.Kv;

/** A failed call. Unless it is an {@link OutcomeUnknownException}, the call has written nothing. */
public class PlimsollException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorKind kind;
  final Kv.Error detail;
  /** The node may have received the request, but has not answered. */
  final boolean isReplyLost;

  PlimsollException(ErrorKind kind, String message) {
    this(kind, message, ByteString.EMPTY);
  }

  PlimsollException(ErrorKind kind, String message, ByteString key) {
    this(kind, Kv.Error.newBuilder().setMessage(message).setKey(key).build(), false);
  }

  private PlimsollException(ErrorKind kind, Kv.Error detail, boolean isReplyLost) {
    super(kind + ": " + detail.getMessage());
    this.kind = kind;
    this.detail = detail;
    this.isReplyLost = isReplyLost;
  }

  static PlimsollException fromError(Kv.Error error) {
    if (error.getNotPrepared()) {
      // The client sends each commit once, so no earlier call can have committed it.
      return new PlimsollException(ErrorKind.SNAPSHOT_EXPIRED, error.getMessage());
    }
    String name = switch (error.getCode()) {
      case WRONG_SITE -> "UNAVAILABLE";
      case UNAUTHENTICATED -> "PERMISSION_DENIED";
      default -> error.getCode().name();
    };
    for (ErrorKind kind : ErrorKind.values()) {
      if (kind.name().equals(name)) {
        return new PlimsollException(kind, error, false);
      }
    }
    // An unknown code says nothing about the outcome of a commit.
    return new PlimsollException(ErrorKind.UNAVAILABLE, error, true);
  }

  static PlimsollException fromStatus(String address, Status status) {
    boolean isDenied = status.getCode() == Status.Code.UNAUTHENTICATED || status.getCode() == Status.Code.PERMISSION_DENIED;
    String cause = status.getCause() == null ? "" : ": " + status.getCause().getMessage();
    String message = "node " + address + ": " + Objects.toString(status.getDescription(), "the stream has ended") + cause;
    return new PlimsollException(isDenied ? ErrorKind.PERMISSION_DENIED : ErrorKind.UNAVAILABLE, message);
  }

  /** Prefers the Error among the details in trailers, which may be null. */
  static PlimsollException fromStatus(String address, Status status, Metadata trailers) {
    try {
      for (Any detail : StatusProto.fromStatusAndTrailers(status, trailers).getDetailsList()) {
        if (detail.is(Kv.Error.class)) {
          return fromError(detail.unpack(Kv.Error.class));
        }
      }
      return fromStatus(address, status);
    } catch (InvalidProtocolBufferException | IllegalArgumentException malformed) {
      return fromStatus(address, status.withCause(malformed));
    }
  }

  PlimsollException withLostReply() {
    return new PlimsollException(kind, detail, true);
  }

  /** Returns true if the failed commit call has written nothing. */
  boolean isDefinite() {
    return !isReplyLost && kind != ErrorKind.OUTCOME_UNKNOWN;
  }

  boolean needsNewReadPoint() {
    return kind == ErrorKind.CONFLICT || kind == ErrorKind.SNAPSHOT_EXPIRED;
  }

  public ErrorKind getKind() {
    return kind;
  }

  /** Returns the key that caused the failure, or an empty array. */
  public byte[] getKey() {
    return detail.getKey().toByteArray();
  }

  /** With {@link ErrorKind#PERMISSION_DENIED}, returns true if the row of the key is within the immutable period of its prefix. */
  public boolean isImmutable() {
    return detail.getImmutable();
  }

  /** With {@link ErrorKind#HISTORY_DIVERGED}, returns the last timestamp that was kept, or zero if that is unknown. */
  public long getForkTimestamp() {
    return detail.getForkTimestamp();
  }
}
