"""The search of the reconciliation log."""

import itertools
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Literal

from ._errors import CallError, InvalidArgumentError, UnavailableError
from ._feed import Mutation, decode_mutation
from ._pool import Pool, Route
from ._proto import reconcile_pb2
from ._retry import Retrier

type LostState = Literal["pending", "applied", "dismissed"]

_STATES: dict[int, LostState] = {
    reconcile_pb2.LostTransaction.PENDING: "pending",
    reconcile_pb2.LostTransaction.APPLIED: "applied",
    reconcile_pb2.LostTransaction.DISMISSED: "dismissed",
}
_MAX_IDS_PER_REQUEST = 10_000
_TRANSACTION_ID_BYTES = 16


@dataclass(frozen=True, slots=True)
class LostTransaction:
    """A transaction that a failover has removed from the database. entry_id names it for `plimsoll reconcile`.

    Only in the state "applied" are its writes in the database. With outcome_unknown, it may have aborted, or be live.
    complete means that mutations has all writes, and purged that only the IDs and the state are left.
    changed_keys have been written or deleted since the failover.
    """

    entry_id: str
    transaction_id: bytes
    state: LostState
    complete: bool
    outcome_unknown: bool
    purged: bool
    wall_time_ns: int
    mutations: list[Mutation]
    changed_keys: list[bytes]


@dataclass(frozen=True, slots=True)
class LostLookup:
    """Only if incomplete_reason is empty does the absence of a transaction show that no failover has exported it."""

    transactions: list[LostTransaction]
    incomplete_reason: str


def find_lost_transactions(pool: Pool, transaction_ids: Iterable[bytes], retrier: Retrier) -> LostLookup:
    ids = list(transaction_ids)
    for transaction_id in ids:
        if not isinstance(transaction_id, bytes) or len(transaction_id) != _TRANSACTION_ID_BYTES:
            raise InvalidArgumentError(
                f"a transaction ID is {transaction_id!r}, expected {_TRANSACTION_ID_BYTES} bytes"
            )
    route = None
    while True:
        try:
            route = pool.select_route(standby=False, excluded=route)
            lookup = _search_log(route, sorted(set(ids)), retrier)
            if not pool.is_superseded(route.timeline):
                return lookup
            raise UnavailableError("the primary site changed during the search")
        except CallError as failure:
            retrier.wait_for_retry(failure.error)
        except UnavailableError as error:
            retrier.wait_for_retry(error)


def _search_log(route: Route, ids: list[bytes], retrier: Retrier) -> LostLookup:
    transactions: list[LostTransaction] = []
    incomplete_reason = ""
    for chunk in itertools.batched(ids, _MAX_IDS_PER_REQUEST):
        request = reconcile_pb2.FindLostTransactionsRequest(transaction_ids=chunk)
        while True:
            page = route.connection.call_method(
                "FindLostTransactions",
                request,
                reconcile_pb2.FindLostTransactionsResponse,
                retrier.get_remaining_time(),
                service="Admin",
            )
            # An entry may have been merged into an earlier page, even if the log is complete by the last one.
            incomplete_reason = page.incomplete_reason or incomplete_reason
            transactions += map(_decode_entry, page.transactions)
            if not page.next:
                break
            request.after = page.next
    return LostLookup(transactions, incomplete_reason)


def _decode_entry(entry: reconcile_pb2.LostTransaction) -> LostTransaction:
    return LostTransaction(
        entry_id=entry.id,
        transaction_id=entry.transaction_id,
        state=_STATES[entry.state],
        complete=entry.complete,
        outcome_unknown=entry.outcome_unknown,
        purged=entry.purged,
        wall_time_ns=entry.commit_unix_ms * 1_000_000,
        mutations=list(map(decode_mutation, entry.mutations)),
        changed_keys=list(entry.changed_keys),
    )
