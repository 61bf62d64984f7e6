package com.jinhaifreight.plimsoll;

import com.google.protobuf.ByteString;

/** Validates arguments before anything is sent. */
final class Limits {
  static final int MAX_KEY_BYTES = 4 << 10;
  static final int MAX_VALUE_BYTES = 4 << 20;
  static final int MAX_TRANSACTION_BYTES = 16 << 20;
  static final int MAX_TRANSACTION_KEYS = 100_000;

  private Limits() {}

  static void checkArgument(boolean isValid, String message) {
    if (!isValid) {
      throw new PlimsollException(ErrorKind.INVALID_ARGUMENT, message);
    }
  }

  static void checkLimit(String quantity, long actual, int limit) {
    if (actual > limit) {
      throw new PlimsollException(ErrorKind.LIMIT_EXCEEDED, quantity + " is " + actual + ", the limit is " + limit);
    }
  }

  static void checkTransactionSize(int keyCount, long byteCount) {
    checkLimit("the transaction's key count", keyCount, MAX_TRANSACTION_KEYS);
    checkLimit("the transaction's size in bytes", byteCount, MAX_TRANSACTION_BYTES);
  }

  static ByteString copyKey(byte[] key) {
    checkLimit("the key's size in bytes", key.length, MAX_KEY_BYTES);
    return ByteString.copyFrom(key);
  }

  static ByteString copyValue(byte[] value) {
    checkLimit("the value's size in bytes", value.length, MAX_VALUE_BYTES);
    return ByteString.copyFrom(value);
  }
}
