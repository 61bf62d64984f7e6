package com.jinhaifreight.plimsoll;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/** Computes the shard of a key. It is only a routing hint: every node serves every key. */
final class ShardHash {
  private static final long PRIME_1 = 0x9E3779B185EBCA87L;
  private static final long PRIME_2 = 0xC2B2AE3D27D4EB4FL;
  private static final long PRIME_3 = 0x165667B19E3779F9L;
  private static final long PRIME_4 = 0x85EBCA77C2B2AE63L;
  private static final long PRIME_5 = 0x27D4EB2F165667C5L;

  private ShardHash() {}

  static int computeShard(ByteString key, int shardCount) {
    String text = key.toString(StandardCharsets.ISO_8859_1);
    int openIndex = text.indexOf('{');
    int closeIndex = text.indexOf('}', openIndex + 1);
    boolean hasTag = openIndex >= 0 && closeIndex >= 0;
    return (int) Long.remainderUnsigned(computeXxh64(hasTag ? key.substring(openIndex + 1, closeIndex) : key), shardCount);
  }

  static long computeXxh64(ByteString data) {
    ByteBuffer input = data.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    long hash = (input.remaining() >= 32 ? hashStripes(input) : PRIME_5) + data.size();
    while (input.remaining() >= Long.BYTES) {
      hash = Long.rotateLeft(hash ^ mixLane(0, input.getLong()), 27) * PRIME_1 + PRIME_4;
    }
    if (input.remaining() >= Integer.BYTES) {
      hash = Long.rotateLeft(hash ^ Integer.toUnsignedLong(input.getInt()) * PRIME_1, 23) * PRIME_2 + PRIME_3;
    }
    while (input.hasRemaining()) {
      hash = Long.rotateLeft(hash ^ Byte.toUnsignedLong(input.get()) * PRIME_5, 11) * PRIME_1;
    }
    hash = (hash ^ hash >>> 33) * PRIME_2;
    hash = (hash ^ hash >>> 29) * PRIME_3;
    return hash ^ hash >>> 32;
  }

  private static long hashStripes(ByteBuffer input) {
    long[] lanes = {PRIME_1 + PRIME_2, PRIME_2, 0, -PRIME_1};
    while (input.remaining() >= 32) {
      for (int index = 0; index < lanes.length; index++) {
        lanes[index] = mixLane(lanes[index], input.getLong());
      }
    }
    long hash = Long.rotateLeft(lanes[0], 1) + Long.rotateLeft(lanes[1], 7) + Long.rotateLeft(lanes[2], 12) + Long.rotateLeft(lanes[3], 18);
    for (long lane : lanes) {
      hash = (hash ^ mixLane(0, lane)) * PRIME_1 + PRIME_4;
    }
    return hash;
  }

  private static long mixLane(long accumulator, long lane) {
    return Long.rotateLeft(accumulator + lane * PRIME_2, 31) * PRIME_1;
  }
}
