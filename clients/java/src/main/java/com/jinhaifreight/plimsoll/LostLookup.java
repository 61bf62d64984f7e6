package com.jinhaifreight.plimsoll;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.List;
import plimsoll.v1.Reconcile;

/** The result of a search of the reconciliation log. Only if incompleteReason is empty does an absence show that no failover has exported a transaction. */
public record LostLookup(List<Entry> transactions, String incompleteReason) {
  /** What an operator has done with an entry. Only with APPLIED are its writes in the database, unless its outcome is unknown. */
  public enum State { PENDING, APPLIED, DISMISSED }

  /**
   * A transaction that a failover has removed from the database. entryId names it for {@code plimsoll reconcile}. isComplete means that
   * mutations has all writes, isOutcomeUnknown that it may have aborted or be live, and isPurged that only the IDs and the state are left.
   * changedKeys have been written or deleted since the failover.
   */
  public record Entry(String entryId, byte[] transactionId, State state, boolean isComplete, boolean isOutcomeUnknown, boolean isPurged,
      Instant wallTime, List<ChangeBatch.Mutation> mutations, List<byte[]> changedKeys) {
    static Entry fromProto(Reconcile.LostTransaction entry) {
      return new Entry(entry.getId(), entry.getTransactionId().toByteArray(), State.valueOf(entry.getState().name()),
          entry.getComplete(), entry.getOutcomeUnknown(), entry.getPurged(), Instant.ofEpochMilli(entry.getCommitUnixMs()),
          entry.getMutationsList().stream().map(ChangeBatch::convertMutation).toList(),
          entry.getChangedKeysList().stream().map(ByteString::toByteArray).toList());
    }
  }
}
