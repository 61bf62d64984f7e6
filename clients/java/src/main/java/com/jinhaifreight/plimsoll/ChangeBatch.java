package com.jinhaifreight.plimsoll;

import java.time.Instant;
import java.util.List;
import plimsoll.v1.FeedOuterClass.WatchResponse;
import plimsoll.v1.FeedOuterClass;
import plimsoll.v1.Kv;

/** Whole transactions in commit order. Every transaction up to resolved is in this batch or precedes it. */
public record ChangeBatch(List<Commit> transactions, ReadPoint resolved, byte[] resumeToken) {
  /** A committed transaction. Its wallTime is advisory. */
  public record Commit(long timestamp, byte[] transactionId, Instant wallTime, List<Mutation> mutations) {}

  /** One write. A PUT has a value, and an ADD has an amount. */
  public record Mutation(Kind kind, byte[] key, byte[] value, long amount) {}

  /** A range delete appears as one DELETE per row. */
  public enum Kind { PUT, DELETE, ADD }

  static ChangeBatch fromResponse(WatchResponse response) {
    return new ChangeBatch(response.getTransactionsList().stream().map(ChangeBatch::convertTransaction).toList(),
        new ReadPoint(response.getResolvedTimestamp(), response.getTimeline()), response.getResumeToken().toByteArray());
  }

  private static Commit convertTransaction(FeedOuterClass.Transaction transaction) {
    return new Commit(transaction.getTimestamp(), transaction.getId().toByteArray(), Instant.EPOCH.plusNanos(transaction.getWallTime()),
        transaction.getMutationsList().stream().map(ChangeBatch::convertMutation).toList());
  }

  static Mutation convertMutation(Kv.Mutation mutation) {
    return new Mutation(
        Kind.valueOf(mutation.getKind().name()), mutation.getKey().toByteArray(), mutation.getValue().toByteArray(), mutation.getAmount());
  }
}
