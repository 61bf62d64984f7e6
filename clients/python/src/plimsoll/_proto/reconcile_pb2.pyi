from plimsoll._proto import kv_pb2 as _kv_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class LostTransaction(_message.Message):
    __slots__ = ("id", "transaction_id", "timeline", "commit_timestamp", "fork_timestamp", "commit_unix_ms", "state", "complete", "missing_shards", "mutations", "changed_keys", "outcome_unknown", "conditional", "from_job", "order_group", "reads_only_written_keys", "settled_timestamp", "purged", "follows_lost_history", "only_from_standby", "follows_no_gap")
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        STATE_UNSPECIFIED: _ClassVar[LostTransaction.State]
        PENDING: _ClassVar[LostTransaction.State]
        APPLIED: _ClassVar[LostTransaction.State]
        DISMISSED: _ClassVar[LostTransaction.State]
    STATE_UNSPECIFIED: LostTransaction.State
    PENDING: LostTransaction.State
    APPLIED: LostTransaction.State
    DISMISSED: LostTransaction.State
    ID_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_ID_FIELD_NUMBER: _ClassVar[int]
    TIMELINE_FIELD_NUMBER: _ClassVar[int]
    COMMIT_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    FORK_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    COMMIT_UNIX_MS_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    COMPLETE_FIELD_NUMBER: _ClassVar[int]
    MISSING_SHARDS_FIELD_NUMBER: _ClassVar[int]
    MUTATIONS_FIELD_NUMBER: _ClassVar[int]
    CHANGED_KEYS_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_UNKNOWN_FIELD_NUMBER: _ClassVar[int]
    CONDITIONAL_FIELD_NUMBER: _ClassVar[int]
    FROM_JOB_FIELD_NUMBER: _ClassVar[int]
    ORDER_GROUP_FIELD_NUMBER: _ClassVar[int]
    READS_ONLY_WRITTEN_KEYS_FIELD_NUMBER: _ClassVar[int]
    SETTLED_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    PURGED_FIELD_NUMBER: _ClassVar[int]
    FOLLOWS_LOST_HISTORY_FIELD_NUMBER: _ClassVar[int]
    ONLY_FROM_STANDBY_FIELD_NUMBER: _ClassVar[int]
    FOLLOWS_NO_GAP_FIELD_NUMBER: _ClassVar[int]
    id: str
    transaction_id: bytes
    timeline: int
    commit_timestamp: int
    fork_timestamp: int
    commit_unix_ms: int
    state: LostTransaction.State
    complete: bool
    missing_shards: _containers.RepeatedScalarFieldContainer[int]
    mutations: _containers.RepeatedCompositeFieldContainer[_kv_pb2.Mutation]
    changed_keys: _containers.RepeatedScalarFieldContainer[bytes]
    outcome_unknown: bool
    conditional: bool
    from_job: bool
    order_group: int
    reads_only_written_keys: bool
    settled_timestamp: int
    purged: bool
    follows_lost_history: bool
    only_from_standby: bool
    follows_no_gap: bool
    def __init__(self, id: _Optional[str] = ..., transaction_id: _Optional[bytes] = ..., timeline: _Optional[int] = ..., commit_timestamp: _Optional[int] = ..., fork_timestamp: _Optional[int] = ..., commit_unix_ms: _Optional[int] = ..., state: _Optional[_Union[LostTransaction.State, str]] = ..., complete: _Optional[bool] = ..., missing_shards: _Optional[_Iterable[int]] = ..., mutations: _Optional[_Iterable[_Union[_kv_pb2.Mutation, _Mapping]]] = ..., changed_keys: _Optional[_Iterable[bytes]] = ..., outcome_unknown: _Optional[bool] = ..., conditional: _Optional[bool] = ..., from_job: _Optional[bool] = ..., order_group: _Optional[int] = ..., reads_only_written_keys: _Optional[bool] = ..., settled_timestamp: _Optional[int] = ..., purged: _Optional[bool] = ..., follows_lost_history: _Optional[bool] = ..., only_from_standby: _Optional[bool] = ..., follows_no_gap: _Optional[bool] = ...) -> None: ...

class ListLostTransactionsRequest(_message.Message):
    __slots__ = ("after", "limit", "pending_only", "omit_values", "omit_changed_keys", "include_purged")
    AFTER_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PENDING_ONLY_FIELD_NUMBER: _ClassVar[int]
    OMIT_VALUES_FIELD_NUMBER: _ClassVar[int]
    OMIT_CHANGED_KEYS_FIELD_NUMBER: _ClassVar[int]
    INCLUDE_PURGED_FIELD_NUMBER: _ClassVar[int]
    after: str
    limit: int
    pending_only: bool
    omit_values: bool
    omit_changed_keys: bool
    include_purged: bool
    def __init__(self, after: _Optional[str] = ..., limit: _Optional[int] = ..., pending_only: _Optional[bool] = ..., omit_values: _Optional[bool] = ..., omit_changed_keys: _Optional[bool] = ..., include_purged: _Optional[bool] = ...) -> None: ...

class ListLostTransactionsResponse(_message.Message):
    __slots__ = ("transactions", "next")
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    transactions: _containers.RepeatedCompositeFieldContainer[LostTransaction]
    next: str
    def __init__(self, transactions: _Optional[_Iterable[_Union[LostTransaction, _Mapping]]] = ..., next: _Optional[str] = ...) -> None: ...

class FindLostTransactionsRequest(_message.Message):
    __slots__ = ("transaction_ids", "after")
    TRANSACTION_IDS_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    transaction_ids: _containers.RepeatedScalarFieldContainer[bytes]
    after: str
    def __init__(self, transaction_ids: _Optional[_Iterable[bytes]] = ..., after: _Optional[str] = ...) -> None: ...

class FindLostTransactionsResponse(_message.Message):
    __slots__ = ("transactions", "next", "incomplete_reason")
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    INCOMPLETE_REASON_FIELD_NUMBER: _ClassVar[int]
    transactions: _containers.RepeatedCompositeFieldContainer[LostTransaction]
    next: str
    incomplete_reason: str
    def __init__(self, transactions: _Optional[_Iterable[_Union[LostTransaction, _Mapping]]] = ..., next: _Optional[str] = ..., incomplete_reason: _Optional[str] = ...) -> None: ...

class SummarizeLostTransactionsRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class LostTransactionSummary(_message.Message):
    __slots__ = ("pending_count", "applied_count", "dismissed_count", "incomplete_count", "first_commit_unix_ms", "last_commit_unix_ms", "needs_sorting", "incomplete_reason")
    PENDING_COUNT_FIELD_NUMBER: _ClassVar[int]
    APPLIED_COUNT_FIELD_NUMBER: _ClassVar[int]
    DISMISSED_COUNT_FIELD_NUMBER: _ClassVar[int]
    INCOMPLETE_COUNT_FIELD_NUMBER: _ClassVar[int]
    FIRST_COMMIT_UNIX_MS_FIELD_NUMBER: _ClassVar[int]
    LAST_COMMIT_UNIX_MS_FIELD_NUMBER: _ClassVar[int]
    NEEDS_SORTING_FIELD_NUMBER: _ClassVar[int]
    INCOMPLETE_REASON_FIELD_NUMBER: _ClassVar[int]
    pending_count: int
    applied_count: int
    dismissed_count: int
    incomplete_count: int
    first_commit_unix_ms: int
    last_commit_unix_ms: int
    needs_sorting: bool
    incomplete_reason: str
    def __init__(self, pending_count: _Optional[int] = ..., applied_count: _Optional[int] = ..., dismissed_count: _Optional[int] = ..., incomplete_count: _Optional[int] = ..., first_commit_unix_ms: _Optional[int] = ..., last_commit_unix_ms: _Optional[int] = ..., needs_sorting: _Optional[bool] = ..., incomplete_reason: _Optional[str] = ...) -> None: ...

class SettleLostTransactionsRequest(_message.Message):
    __slots__ = ("ids", "state", "overwrite", "overwrite_unconditional", "checked_up_to", "only_unaffected", "dry_run", "include_inserts", "timeline", "previewed_rows")
    IDS_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    OVERWRITE_FIELD_NUMBER: _ClassVar[int]
    OVERWRITE_UNCONDITIONAL_FIELD_NUMBER: _ClassVar[int]
    CHECKED_UP_TO_FIELD_NUMBER: _ClassVar[int]
    ONLY_UNAFFECTED_FIELD_NUMBER: _ClassVar[int]
    DRY_RUN_FIELD_NUMBER: _ClassVar[int]
    INCLUDE_INSERTS_FIELD_NUMBER: _ClassVar[int]
    TIMELINE_FIELD_NUMBER: _ClassVar[int]
    PREVIEWED_ROWS_FIELD_NUMBER: _ClassVar[int]
    ids: _containers.RepeatedScalarFieldContainer[str]
    state: LostTransaction.State
    overwrite: bool
    overwrite_unconditional: bool
    checked_up_to: str
    only_unaffected: bool
    dry_run: bool
    include_inserts: bool
    timeline: int
    previewed_rows: _containers.RepeatedCompositeFieldContainer[PreviewedRow]
    def __init__(self, ids: _Optional[_Iterable[str]] = ..., state: _Optional[_Union[LostTransaction.State, str]] = ..., overwrite: _Optional[bool] = ..., overwrite_unconditional: _Optional[bool] = ..., checked_up_to: _Optional[str] = ..., only_unaffected: _Optional[bool] = ..., dry_run: _Optional[bool] = ..., include_inserts: _Optional[bool] = ..., timeline: _Optional[int] = ..., previewed_rows: _Optional[_Iterable[_Union[PreviewedRow, _Mapping]]] = ...) -> None: ...

class PreviewedRow(_message.Message):
    __slots__ = ("key_hash", "exists", "integer")
    KEY_HASH_FIELD_NUMBER: _ClassVar[int]
    EXISTS_FIELD_NUMBER: _ClassVar[int]
    INTEGER_FIELD_NUMBER: _ClassVar[int]
    key_hash: int
    exists: bool
    integer: int
    def __init__(self, key_hash: _Optional[int] = ..., exists: _Optional[bool] = ..., integer: _Optional[int] = ...) -> None: ...

class SettleLostTransactionsResponse(_message.Message):
    __slots__ = ("errors", "previewed_rows")
    ERRORS_FIELD_NUMBER: _ClassVar[int]
    PREVIEWED_ROWS_FIELD_NUMBER: _ClassVar[int]
    errors: _containers.RepeatedScalarFieldContainer[str]
    previewed_rows: _containers.RepeatedCompositeFieldContainer[PreviewedRow]
    def __init__(self, errors: _Optional[_Iterable[str]] = ..., previewed_rows: _Optional[_Iterable[_Union[PreviewedRow, _Mapping]]] = ...) -> None: ...

class RestoreLostTransactionsRequest(_message.Message):
    __slots__ = ("rows", "condition")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    CONDITION_FIELD_NUMBER: _ClassVar[int]
    rows: _containers.RepeatedCompositeFieldContainer[_kv_pb2.Row]
    condition: _kv_pb2.Condition
    def __init__(self, rows: _Optional[_Iterable[_Union[_kv_pb2.Row, _Mapping]]] = ..., condition: _Optional[_Union[_kv_pb2.Condition, _Mapping]] = ...) -> None: ...

class RestoreLostTransactionsResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class PurgeLostTransactionsRequest(_message.Message):
    __slots__ = ("after", "dry_run", "timeline")
    AFTER_FIELD_NUMBER: _ClassVar[int]
    DRY_RUN_FIELD_NUMBER: _ClassVar[int]
    TIMELINE_FIELD_NUMBER: _ClassVar[int]
    after: str
    dry_run: bool
    timeline: int
    def __init__(self, after: _Optional[str] = ..., dry_run: _Optional[bool] = ..., timeline: _Optional[int] = ...) -> None: ...

class PurgeLostTransactionsResponse(_message.Message):
    __slots__ = ("purged_count", "next")
    PURGED_COUNT_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    purged_count: int
    next: str
    def __init__(self, purged_count: _Optional[int] = ..., next: _Optional[str] = ...) -> None: ...
