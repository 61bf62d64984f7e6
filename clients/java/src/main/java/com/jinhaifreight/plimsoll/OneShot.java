package com.jinhaifreight.plimsoll;

import java.util.ArrayList;
import java.util.List;
import plimsoll.v1.Kv;

/** A transaction without reads: conditions on the latest state, and mutations that are applied in order if all hold. Not thread-safe. */
public final class OneShot {
  final List<Kv.Condition> conditions = new ArrayList<>();
  final List<Kv.Mutation> mutations = new ArrayList<>();
  long byteCount;
  Kv.Durability durability = Kv.Durability.DURABILITY_UNSPECIFIED;

  public OneShot requireAbsent(byte[] key) {
    return addCondition(key, Kv.Condition.newBuilder().setKind(Kv.Condition.Kind.ABSENT));
  }

  public OneShot requirePresent(byte[] key) {
    return addCondition(key, Kv.Condition.newBuilder().setKind(Kv.Condition.Kind.PRESENT));
  }

  public OneShot requireValue(byte[] key, byte[] value) {
    return addCondition(key, Kv.Condition.newBuilder().setKind(Kv.Condition.Kind.VALUE_EQUALS).setValue(Limits.copyValue(value)));
  }

  /** Requires that key was last written at version. Zero matches an absent key. */
  public OneShot requireVersion(byte[] key, long version) {
    return addCondition(key, Kv.Condition.newBuilder().setKind(Kv.Condition.Kind.VERSION_EQUALS).setVersion(version));
  }

  public OneShot put(byte[] key, byte[] value) {
    return addMutation(newMutation(Kv.Mutation.Kind.PUT, key).setValue(Limits.copyValue(value)));
  }

  public OneShot delete(byte[] key) {
    return addMutation(newMutation(Kv.Mutation.Kind.DELETE, key));
  }

  /** Deletes the rows that range has at the commit. Each counts towards the transaction's limits. */
  public OneShot deleteRange(Range range) {
    Limits.checkArgument(range.limit == 0, "the range has the limit " + range.limit + ", but deleteRange deletes all of its rows");
    Limits.checkArgument(range.shard == null, "a range of one shard can only be scanned, in a view or a snapshot");
    return addMutation(Kv.Mutation.newBuilder().setKind(Kv.Mutation.Kind.DELETE_RANGE).setRange(range.toProto()));
  }

  /** Adds amount to a 64-bit integer in decimal. An absent key counts as zero. Concurrent adds do not conflict. */
  public OneShot add(byte[] key, long amount) {
    return addMutation(newMutation(Kv.Mutation.Kind.ADD, key).setAmount(amount));
  }

  /** Is {@link #add} with the condition that the result is in [minimum, maximum]. */
  public OneShot addBounded(byte[] key, long amount, long minimum, long maximum) {
    Limits.checkArgument(minimum <= maximum, "the minimum " + minimum + " of an add is above its maximum " + maximum);
    return addMutation(newMutation(Kv.Mutation.Kind.ADD, key).setAmount(amount).setMinimum(minimum).setMaximum(maximum));
  }

  /** With STANDBY, waits for the standby unless the lag limit is lifted. A timeout is an unknown outcome. No value weakens a prefix's policy. */
  public OneShot setDurability(Durability requested) {
    durability = requested == Durability.STANDBY ? Kv.Durability.DURABILITY_STANDBY : Kv.Durability.DURABILITY_UNSPECIFIED;
    return this;
  }

  OneShot addAll(OneShot other) {
    durability = other.durability;
    conditions.addAll(other.conditions);
    mutations.addAll(other.mutations);
    byteCount += other.byteCount;
    return this;
  }

  List<Kv.KeyRange> listDeletedRanges() {
    return mutations.stream().filter(Kv.Mutation::hasRange).map(Kv.Mutation::getRange).toList();
  }

  private static Kv.Mutation.Builder newMutation(Kv.Mutation.Kind kind, byte[] key) {
    return Kv.Mutation.newBuilder().setKind(kind).setKey(Limits.copyKey(key));
  }

  private OneShot addCondition(byte[] key, Kv.Condition.Builder condition) {
    return addElement(conditions, condition.setKey(Limits.copyKey(key)).build(), key.length + condition.getValue().size());
  }

  private OneShot addMutation(Kv.Mutation.Builder mutation) {
    int rangeBytes = mutation.getRange().getStart().size() + mutation.getRange().getEnd().size();
    return addElement(mutations, mutation.build(), mutation.getKey().size() + mutation.getValue().size() + rangeBytes);
  }

  private <E> OneShot addElement(List<E> list, E element, int elementBytes) {
    Limits.checkTransactionSize(list.size() + 1, byteCount + elementBytes);
    byteCount += elementBytes;
    list.add(element);
    return this;
  }
}
