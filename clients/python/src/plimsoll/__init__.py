"""The Python client of Plimsoll. Every error except OutcomeUnknownError means that nothing was written."""

from ._client import Client
from ._errors import (
    ClosedError,
    CommitExitError,
    CommitInterruptedError,
    ConditionFailedError,
    ConflictError,
    HistoryDivergedError,
    HistoryExpiredError,
    ImmutableError,
    InvalidArgumentError,
    LimitExceededError,
    OutcomeUnknownError,
    PermissionDeniedError,
    PlimsollError,
    SnapshotExpiredError,
    StandbyBehindError,
    ThrottledError,
    UnavailableError,
)
from ._feed import ChangeBatch, CommittedTransaction, Mutation
from ._lost import LostLookup, LostTransaction
from ._reader import ANY_AGE
from ._snapshot import Snapshot
from ._transaction import Transaction
from ._types import Durability, Range, ReadPoint, Result, Row
from ._writes import MAX_KEY_BYTES, MAX_TRANSACTION_BYTES, MAX_TRANSACTION_KEYS, MAX_VALUE_BYTES, OneShot

__all__ = [
    "ANY_AGE",
    "MAX_KEY_BYTES",
    "MAX_TRANSACTION_BYTES",
    "MAX_TRANSACTION_KEYS",
    "MAX_VALUE_BYTES",
    "ChangeBatch",
    "Client",
    "ClosedError",
    "CommitExitError",
    "CommitInterruptedError",
    "CommittedTransaction",
    "ConditionFailedError",
    "ConflictError",
    "Durability",
    "HistoryDivergedError",
    "HistoryExpiredError",
    "ImmutableError",
    "InvalidArgumentError",
    "LimitExceededError",
    "LostLookup",
    "LostTransaction",
    "Mutation",
    "OneShot",
    "OutcomeUnknownError",
    "PermissionDeniedError",
    "PlimsollError",
    "Range",
    "ReadPoint",
    "Result",
    "Row",
    "Snapshot",
    "SnapshotExpiredError",
    "StandbyBehindError",
    "ThrottledError",
    "Transaction",
    "UnavailableError",
]
