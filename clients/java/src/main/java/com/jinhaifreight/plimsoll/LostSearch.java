package com.jinhaifreight.plimsoll;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import plimsoll.v1.Reconcile.FindLostTransactionsRequest;
import plimsoll.v1.Reconcile.FindLostTransactionsResponse;

/** Searches the primary's reconciliation log, on a connection of its own, so that no transaction queues behind it. */
final class LostSearch {
  private static final int MAX_IDS_PER_REQUEST = 10_000;
  private static final int TRANSACTION_ID_BYTES = 16;
  /** A silent node must leave time for another. */
  private static final long PAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private LostSearch() {}

  static LostLookup findTransactions(Pool pool, Operation operation, Collection<byte[]> transactionIds) {
    List<ByteString> ids = transactionIds.stream().map(ByteString::copyFrom).distinct().toList();
    ids.forEach(id -> Limits.checkArgument(id.size() == TRANSACTION_ID_BYTES, "a transaction ID has " + id.size() + " bytes, expected 16"));
    Retrier retrier = new Retrier(operation);
    Node node = null;
    while (true) {
      try {
        operation.checkActive();
        Site site = pool.requireSite(false);
        node = site.selectNode(null, node);
        LostLookup lookup = searchLog(pool.transport, node.address, operation, ids);
        if (pool.isSuperseded(site.timeline)) {
          throw new PlimsollException(ErrorKind.UNAVAILABLE, "the primary site changed during the search");
        }
        return lookup;
      } catch (PlimsollException failure) {
        retrier.waitForRetry(failure);
      }
    }
  }

  private static LostLookup searchLog(Transport transport, String address, Operation operation, List<ByteString> ids) {
    List<LostLookup.Entry> entries = new ArrayList<>();
    String incompleteReason = "";
    ManagedChannel connection = transport.openChannel(address);
    Channel channel = ClientInterceptors.intercept(connection, MetadataUtils.newAttachHeadersInterceptor(transport.buildHeaders()));
    try {
      for (int offset = 0; offset < ids.size(); offset += MAX_IDS_PER_REQUEST) {
        FindLostTransactionsRequest.Builder request =
            FindLostTransactionsRequest.newBuilder().addAllTransactionIds(ids.subList(offset, Math.min(offset + MAX_IDS_PER_REQUEST, ids.size())));
        do {
          CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(Math.min(operation.getRemainingNanos(), PAGE_TIMEOUT_NANOS), TimeUnit.NANOSECONDS);
          FindLostTransactionsResponse page = ClientCalls.blockingUnaryCall(channel, Transport.FIND_LOST_TRANSACTIONS, options, request.build());
          // An entry may have been merged into an earlier page, even if the log is complete by the last one.
          incompleteReason = page.getIncompleteReason().isEmpty() ? incompleteReason : page.getIncompleteReason();
          page.getTransactionsList().forEach(entry -> entries.add(LostLookup.Entry.fromProto(entry)));
          request.setAfter(page.getNext());
        } while (!request.getAfter().isEmpty());
      }
    } catch (StatusRuntimeException failure) {
      throw PlimsollException.fromStatus(address, failure.getStatus(), failure.getTrailers());
    } finally {
      connection.shutdownNow();
    }
    return new LostLookup(entries, incompleteReason);
  }
}
