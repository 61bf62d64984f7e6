package com.jinhaifreight.plimsoll;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertFalse;
import static org.junit.Assert.assertTrue;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.Test;
import plimsoll.v1.Kv;

/** Checks the ranges that an update locks. */
public final class AdvisoryLocksTest {
  private static boolean isLocked(List<Kv.KeyRange> ranges, String key) {
    return ranges.stream().anyMatch(range -> Range.fromProto(range).containsKey(ByteString.copyFromUtf8(key)));
  }

  @Test
  public void mergesOnlyNeighbors() {
    List<String> prefixes = IntStream.range(0, 40).mapToObj(index -> (index % 2 == 0 ? "a/" : "c/") + index).toList();
    List<Kv.KeyRange> merged = AdvisoryLocks.mergeRanges(prefixes.stream().map(prefix -> Range.ofPrefix(prefix.getBytes(UTF_8)).toProto()).toList());
    assertEquals(16, merged.size());
    prefixes.forEach(prefix -> assertTrue(prefix, isLocked(merged, prefix + "/row")));
    assertFalse(isLocked(merged, "b"));
  }
}
