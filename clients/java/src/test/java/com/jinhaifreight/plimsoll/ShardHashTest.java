package com.jinhaifreight.plimsoll;

import static org.junit.Assert.assertEquals;

import com.google.protobuf.ByteString;
import org.junit.Test;

/** A wrong hash would only cost a hop, so no other test would notice it. */
public final class ShardHashTest {
  @Test
  public void matchesXxh64Vectors() {
    assertEquals(0xef46db3751d8e999L, ShardHash.computeXxh64(ByteString.EMPTY));
    assertEquals(0x415872f599cea71eL, ShardHash.computeXxh64(ByteString.copyFromUtf8("asdf")));
    assertEquals(0x02a2e85470d6fd96L, ShardHash.computeXxh64(ByteString.copyFromUtf8("Call me Ishmael. Some years ago--never mind how long precisely-")));
  }

  @Test
  public void hashesOnlyTheTag() {
    assertEquals(0x415872f599cea71eL % 1000, ShardHash.computeShard(ByteString.copyFromUtf8("a}/{asdf}/{b}"), 1000));
  }
}
