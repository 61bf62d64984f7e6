package com.jinhaifreight.plimsoll;

import com.google.protobuf.ByteString;
import java.util.Optional;
import plimsoll.v1.Kv;

/** A key with its value. The version is the commit timestamp of the last write, or zero for a transaction's own write. */
public record Row(byte[] key, byte[] value, long version) {
  static Optional<Row> fromValue(ByteString key, Kv.Value value) {
    return value.getFound() ? Optional.of(new Row(key.toByteArray(), value.getValue().toByteArray(), value.getVersion())) : Optional.empty();
  }
}
