package com.jinhaifreight.plimsoll;

/** The cause of a failure. After every kind except {@link #OUTCOME_UNKNOWN}, the transaction has written nothing and never will. */
public enum ErrorKind {
  /** Concurrent transactions won every attempt. */
  CONFLICT,
  /** A condition, or the bounds of an add, did not hold for the exception's key. */
  CONDITION_FAILED,
  /** Overload, standby lag, low disk space or a full lock queue. */
  THROTTLED,
  /** The read point is too old, or of another timeline. */
  SNAPSHOT_EXPIRED,
  /** A key, value or transaction is too large. */
  LIMIT_EXCEEDED,
  /** The transaction may or may not have committed. */
  OUTCOME_UNKNOWN,
  /** A malformed request, or an add on a non-integer or with an overflow. */
  INVALID_ARGUMENT,
  /** No node served the request before the timeout or an interrupt. */
  UNAVAILABLE,
  /** The credentials are missing or insufficient, or the row {@linkplain PlimsollException#isImmutable is immutable}. */
  PERMISSION_DENIED,
  /** The position of a feed is older than the change history. */
  HISTORY_EXPIRED,
  /** The position of a feed is above a fork, or in another history. */
  HISTORY_DIVERGED,
  /** The standby's state may be older than the maximum age of the read. */
  STANDBY_BEHIND,
  /** A client, transaction, snapshot or feed was used after its end. */
  CLOSED
}
