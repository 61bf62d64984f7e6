package com.jinhaifreight.plimsoll;

import com.google.protobuf.ByteString;
import java.util.HexFormat;

/** The transaction may or may not have committed. */
public final class OutcomeUnknownException extends PlimsollException {
  private static final long serialVersionUID = 1;

  private final ByteString transactionId;

  OutcomeUnknownException(ByteString transactionId, PlimsollException cause) {
    super(ErrorKind.OUTCOME_UNKNOWN,
        "transaction " + (transactionId.isEmpty() ? "without an ID" : HexFormat.of().formatHex(transactionId.toByteArray()))
        + ": " + cause.detail.getMessage());
    this.transactionId = transactionId;
  }

  /** Returns an empty array if the upload was too slow for the transaction to have an ID. */
  public byte[] getTransactionId() {
    return transactionId.toByteArray();
  }
}
