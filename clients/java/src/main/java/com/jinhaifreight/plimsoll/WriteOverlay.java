package com.jinhaifreight.plimsoll;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import plimsoll.v1.Kv;

/** Indexes a transaction's mutations by key, so that its reads observe them. */
final class WriteOverlay {
  private static final ByteString SYSTEM_PREFIX = ByteString.copyFrom(new byte[] {-1, -1});
  private static final int MAX_INTEGER_BYTES = 20;

  /** Each key's last put or delete, if any, and the adds after it. They follow every deleted range that covers the key. */
  final NavigableMap<ByteString, List<Kv.Mutation>> mutationsByKey = new TreeMap<>(Range.KEY_ORDER);
  private final List<Range> deletedRanges = new ArrayList<>();

  void addMutation(Kv.Mutation mutation) {
    if (mutation.hasRange()) {
      Range range = Range.fromProto(mutation.getRange());
      range.selectEntries(mutationsByKey).keySet().removeIf(key -> !key.startsWith(SYSTEM_PREFIX));
      deletedRanges.add(range);
      return;
    }
    List<Kv.Mutation> mutations = mutationsByKey.computeIfAbsent(mutation.getKey(), key -> new ArrayList<>(1));
    if (mutation.getKind() != Kv.Mutation.Kind.ADD) {
      mutations.clear();
    }
    mutations.add(mutation);
  }

  WriteOverlay copyRange(Range range) {
    WriteOverlay copy = new WriteOverlay();
    range.selectEntries(mutationsByKey).forEach((key, mutations) -> copy.mutationsByKey.put(key, List.copyOf(mutations)));
    copy.deletedRanges.addAll(deletedRanges);
    return copy;
  }

  /** Returns true if the value of key is independent of the stored one. */
  boolean isOverwritten(ByteString key) {
    return hasPutOrDelete(key) || isInDeletedRange(key);
  }

  boolean hasPutOrDelete(ByteString key) {
    List<Kv.Mutation> mutations = mutationsByKey.get(key);
    return mutations != null && mutations.get(0).getKind() != Kv.Mutation.Kind.ADD;
  }

  /** Returns the row of key after the mutations. The bounds of adds are left to the commit. */
  Optional<Row> applyMutations(ByteString key, Kv.Value stored) {
    Kv.Value value = isInDeletedRange(key) ? Kv.Value.getDefaultInstance() : stored;
    for (Kv.Mutation mutation : mutationsByKey.getOrDefault(key, List.of())) {
      value = switch (mutation.getKind()) {
        case PUT -> Kv.Value.newBuilder().setFound(true).setValue(mutation.getValue()).build();
        case ADD -> Kv.Value.newBuilder().setFound(true).setValue(computeSum(value, mutation)).build();
        default -> Kv.Value.getDefaultInstance();
      };
    }
    return Row.fromValue(key, value);
  }

  private boolean isInDeletedRange(ByteString key) {
    return !deletedRanges.isEmpty() && !key.startsWith(SYSTEM_PREFIX) && deletedRanges.stream().anyMatch(range -> range.containsKey(key));
  }

  private static ByteString computeSum(Kv.Value value, Kv.Mutation add) {
    try {
      // Decoding as ASCII rejects the digits of other scripts, which parseLong accepts and the server does not.
      String text = value.getValue().size() > MAX_INTEGER_BYTES ? "" : value.getValue().toString(StandardCharsets.US_ASCII);
      return ByteString.copyFromUtf8(Long.toString(Math.addExact(value.getFound() ? Long.parseLong(text) : 0, add.getAmount())));
    } catch (NumberFormatException failure) {
      throw new PlimsollException(ErrorKind.INVALID_ARGUMENT, "add needs a value that is a 64-bit integer in decimal", add.getKey());
    } catch (ArithmeticException failure) {
      throw new PlimsollException(ErrorKind.INVALID_ARGUMENT, "add overflows a 64-bit integer", add.getKey());
    }
  }
}
