package com.jinhaifreight.plimsoll;

import plimsoll.v1.Kv;

/** Says which failures a commit survives. */
public enum Durability {
  /** As the policies of the transaction's keys say. In a result: nothing has asked for {@link #STANDBY}. */
  DEFAULT,
  /** The result of a transaction that has not waited, because the lag limit is lifted or there is no standby. No automatic failover can lose it. */
  PRIMARY,
  /** The standby has confirmed the commit and all that it has read, so no promotion can lose them. */
  STANDBY;

  /** Throws if a node of an earlier release has acknowledged request without the wait that it asks for. */
  static Durability fromResponse(Kv.CommitRequestOrBuilder request, Kv.CommitResponse response) {
    return switch (response.getDurability()) {
      case DURABILITY_STANDBY -> STANDBY;
      case DURABILITY_PRIMARY -> PRIMARY;
      default -> {
        if (request.getDurability() == Kv.Durability.DURABILITY_STANDBY) {
          throw new OutcomeUnknownException(request.getTransactionId(),
              new PlimsollException(ErrorKind.UNAVAILABLE, "it has committed, but the node's release cannot wait for the standby"));
        }
        yield DEFAULT;
      }
    };
  }
}
