from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Durability(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    DURABILITY_UNSPECIFIED: _ClassVar[Durability]
    DURABILITY_PRIMARY: _ClassVar[Durability]
    DURABILITY_STANDBY: _ClassVar[Durability]

class SiteRole(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    SITE_ROLE_UNSPECIFIED: _ClassVar[SiteRole]
    PRIMARY: _ClassVar[SiteRole]
    STANDBY: _ClassVar[SiteRole]
    FENCED: _ClassVar[SiteRole]
DURABILITY_UNSPECIFIED: Durability
DURABILITY_PRIMARY: Durability
DURABILITY_STANDBY: Durability
SITE_ROLE_UNSPECIFIED: SiteRole
PRIMARY: SiteRole
STANDBY: SiteRole
FENCED: SiteRole

class ReadPoint(_message.Message):
    __slots__ = ("timestamp", "timeline", "standby", "min_timestamp", "pinned", "age_ms", "pin_id", "binding", "lock_priority", "max_age_ms", "any_age")
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    TIMELINE_FIELD_NUMBER: _ClassVar[int]
    STANDBY_FIELD_NUMBER: _ClassVar[int]
    MIN_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    PINNED_FIELD_NUMBER: _ClassVar[int]
    AGE_MS_FIELD_NUMBER: _ClassVar[int]
    PIN_ID_FIELD_NUMBER: _ClassVar[int]
    BINDING_FIELD_NUMBER: _ClassVar[int]
    LOCK_PRIORITY_FIELD_NUMBER: _ClassVar[int]
    MAX_AGE_MS_FIELD_NUMBER: _ClassVar[int]
    ANY_AGE_FIELD_NUMBER: _ClassVar[int]
    timestamp: int
    timeline: int
    standby: bool
    min_timestamp: int
    pinned: bool
    age_ms: int
    pin_id: int
    binding: LeaderBinding
    lock_priority: int
    max_age_ms: int
    any_age: bool
    def __init__(self, timestamp: _Optional[int] = ..., timeline: _Optional[int] = ..., standby: _Optional[bool] = ..., min_timestamp: _Optional[int] = ..., pinned: _Optional[bool] = ..., age_ms: _Optional[int] = ..., pin_id: _Optional[int] = ..., binding: _Optional[_Union[LeaderBinding, _Mapping]] = ..., lock_priority: _Optional[int] = ..., max_age_ms: _Optional[int] = ..., any_age: _Optional[bool] = ...) -> None: ...

class LeaderBinding(_message.Message):
    __slots__ = ("shard", "leader_token", "has_pending_writes", "pending_fetch")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    LEADER_TOKEN_FIELD_NUMBER: _ClassVar[int]
    HAS_PENDING_WRITES_FIELD_NUMBER: _ClassVar[int]
    PENDING_FETCH_FIELD_NUMBER: _ClassVar[int]
    shard: int
    leader_token: int
    has_pending_writes: bool
    pending_fetch: int
    def __init__(self, shard: _Optional[int] = ..., leader_token: _Optional[int] = ..., has_pending_writes: _Optional[bool] = ..., pending_fetch: _Optional[int] = ...) -> None: ...

class BeginRequest(_message.Message):
    __slots__ = ("read_point",)
    READ_POINT_FIELD_NUMBER: _ClassVar[int]
    read_point: ReadPoint
    def __init__(self, read_point: _Optional[_Union[ReadPoint, _Mapping]] = ...) -> None: ...

class BeginResponse(_message.Message):
    __slots__ = ("read_point", "transaction_id")
    READ_POINT_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_ID_FIELD_NUMBER: _ClassVar[int]
    read_point: ReadPoint
    transaction_id: bytes
    def __init__(self, read_point: _Optional[_Union[ReadPoint, _Mapping]] = ..., transaction_id: _Optional[bytes] = ...) -> None: ...

class GetRequest(_message.Message):
    __slots__ = ("keys", "read_point", "lock_owner", "unlock", "unlocked_key_count", "lock_priority", "bind_to_leader", "read_pending_writes", "max_lock_wait_ms", "direct", "lock_ranges", "lock_hold_ms", "relay", "previous_read_point", "defers_standby_wait")
    KEYS_FIELD_NUMBER: _ClassVar[int]
    READ_POINT_FIELD_NUMBER: _ClassVar[int]
    LOCK_OWNER_FIELD_NUMBER: _ClassVar[int]
    UNLOCK_FIELD_NUMBER: _ClassVar[int]
    UNLOCKED_KEY_COUNT_FIELD_NUMBER: _ClassVar[int]
    LOCK_PRIORITY_FIELD_NUMBER: _ClassVar[int]
    BIND_TO_LEADER_FIELD_NUMBER: _ClassVar[int]
    READ_PENDING_WRITES_FIELD_NUMBER: _ClassVar[int]
    MAX_LOCK_WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    DIRECT_FIELD_NUMBER: _ClassVar[int]
    LOCK_RANGES_FIELD_NUMBER: _ClassVar[int]
    LOCK_HOLD_MS_FIELD_NUMBER: _ClassVar[int]
    RELAY_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_READ_POINT_FIELD_NUMBER: _ClassVar[int]
    DEFERS_STANDBY_WAIT_FIELD_NUMBER: _ClassVar[int]
    keys: _containers.RepeatedScalarFieldContainer[bytes]
    read_point: ReadPoint
    lock_owner: int
    unlock: bool
    unlocked_key_count: int
    lock_priority: int
    bind_to_leader: bool
    read_pending_writes: bool
    max_lock_wait_ms: int
    direct: bool
    lock_ranges: _containers.RepeatedCompositeFieldContainer[KeyRange]
    lock_hold_ms: int
    relay: RelayAddress
    previous_read_point: ReadPoint
    defers_standby_wait: bool
    def __init__(self, keys: _Optional[_Iterable[bytes]] = ..., read_point: _Optional[_Union[ReadPoint, _Mapping]] = ..., lock_owner: _Optional[int] = ..., unlock: _Optional[bool] = ..., unlocked_key_count: _Optional[int] = ..., lock_priority: _Optional[int] = ..., bind_to_leader: _Optional[bool] = ..., read_pending_writes: _Optional[bool] = ..., max_lock_wait_ms: _Optional[int] = ..., direct: _Optional[bool] = ..., lock_ranges: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., lock_hold_ms: _Optional[int] = ..., relay: _Optional[_Union[RelayAddress, _Mapping]] = ..., previous_read_point: _Optional[_Union[ReadPoint, _Mapping]] = ..., defers_standby_wait: _Optional[bool] = ...) -> None: ...

class RelayAddress(_message.Message):
    __slots__ = ("client", "id")
    CLIENT_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    client: int
    id: int
    def __init__(self, client: _Optional[int] = ..., id: _Optional[int] = ...) -> None: ...

class RelayedCopy(_message.Message):
    __slots__ = ("id", "voter", "index")
    ID_FIELD_NUMBER: _ClassVar[int]
    VOTER_FIELD_NUMBER: _ClassVar[int]
    INDEX_FIELD_NUMBER: _ClassVar[int]
    id: int
    voter: int
    index: int
    def __init__(self, id: _Optional[int] = ..., voter: _Optional[int] = ..., index: _Optional[int] = ...) -> None: ...

class Value(_message.Message):
    __slots__ = ("found", "value", "version")
    FOUND_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    found: bool
    value: bytes
    version: int
    def __init__(self, found: _Optional[bool] = ..., value: _Optional[bytes] = ..., version: _Optional[int] = ...) -> None: ...

class GetResponse(_message.Message):
    __slots__ = ("values", "read_point", "lock_priority", "voters", "leader", "term", "relay", "has_unconfirmed_rows")
    VALUES_FIELD_NUMBER: _ClassVar[int]
    READ_POINT_FIELD_NUMBER: _ClassVar[int]
    LOCK_PRIORITY_FIELD_NUMBER: _ClassVar[int]
    VOTERS_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    RELAY_FIELD_NUMBER: _ClassVar[int]
    HAS_UNCONFIRMED_ROWS_FIELD_NUMBER: _ClassVar[int]
    values: _containers.RepeatedCompositeFieldContainer[Value]
    read_point: ReadPoint
    lock_priority: int
    voters: _containers.RepeatedScalarFieldContainer[int]
    leader: int
    term: int
    relay: RelayedCopy
    has_unconfirmed_rows: bool
    def __init__(self, values: _Optional[_Iterable[_Union[Value, _Mapping]]] = ..., read_point: _Optional[_Union[ReadPoint, _Mapping]] = ..., lock_priority: _Optional[int] = ..., voters: _Optional[_Iterable[int]] = ..., leader: _Optional[int] = ..., term: _Optional[int] = ..., relay: _Optional[_Union[RelayedCopy, _Mapping]] = ..., has_unconfirmed_rows: _Optional[bool] = ...) -> None: ...

class KeyRange(_message.Message):
    __slots__ = ("start", "end", "shard")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    start: bytes
    end: bytes
    shard: int
    def __init__(self, start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., shard: _Optional[int] = ...) -> None: ...

class ScanRequest(_message.Message):
    __slots__ = ("range", "limit", "read_point", "bind_to_leader", "reverse", "defers_standby_wait")
    RANGE_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    READ_POINT_FIELD_NUMBER: _ClassVar[int]
    BIND_TO_LEADER_FIELD_NUMBER: _ClassVar[int]
    REVERSE_FIELD_NUMBER: _ClassVar[int]
    DEFERS_STANDBY_WAIT_FIELD_NUMBER: _ClassVar[int]
    range: KeyRange
    limit: int
    read_point: ReadPoint
    bind_to_leader: bool
    reverse: bool
    defers_standby_wait: bool
    def __init__(self, range: _Optional[_Union[KeyRange, _Mapping]] = ..., limit: _Optional[int] = ..., read_point: _Optional[_Union[ReadPoint, _Mapping]] = ..., bind_to_leader: _Optional[bool] = ..., reverse: _Optional[bool] = ..., defers_standby_wait: _Optional[bool] = ...) -> None: ...

class Row(_message.Message):
    __slots__ = ("key", "value", "version")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    version: int
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., version: _Optional[int] = ...) -> None: ...

class ScanResponse(_message.Message):
    __slots__ = ("rows", "next_key", "read_point", "reverse", "has_unconfirmed_rows")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    NEXT_KEY_FIELD_NUMBER: _ClassVar[int]
    READ_POINT_FIELD_NUMBER: _ClassVar[int]
    REVERSE_FIELD_NUMBER: _ClassVar[int]
    HAS_UNCONFIRMED_ROWS_FIELD_NUMBER: _ClassVar[int]
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    next_key: bytes
    read_point: ReadPoint
    reverse: bool
    has_unconfirmed_rows: bool
    def __init__(self, rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., next_key: _Optional[bytes] = ..., read_point: _Optional[_Union[ReadPoint, _Mapping]] = ..., reverse: _Optional[bool] = ..., has_unconfirmed_rows: _Optional[bool] = ...) -> None: ...

class Mutation(_message.Message):
    __slots__ = ("kind", "key", "value", "amount", "minimum", "maximum", "range")
    class Kind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        KIND_UNSPECIFIED: _ClassVar[Mutation.Kind]
        PUT: _ClassVar[Mutation.Kind]
        DELETE: _ClassVar[Mutation.Kind]
        ADD: _ClassVar[Mutation.Kind]
        DELETE_RANGE: _ClassVar[Mutation.Kind]
    KIND_UNSPECIFIED: Mutation.Kind
    PUT: Mutation.Kind
    DELETE: Mutation.Kind
    ADD: Mutation.Kind
    DELETE_RANGE: Mutation.Kind
    KIND_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    AMOUNT_FIELD_NUMBER: _ClassVar[int]
    MINIMUM_FIELD_NUMBER: _ClassVar[int]
    MAXIMUM_FIELD_NUMBER: _ClassVar[int]
    RANGE_FIELD_NUMBER: _ClassVar[int]
    kind: Mutation.Kind
    key: bytes
    value: bytes
    amount: int
    minimum: int
    maximum: int
    range: KeyRange
    def __init__(self, kind: _Optional[_Union[Mutation.Kind, str]] = ..., key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., amount: _Optional[int] = ..., minimum: _Optional[int] = ..., maximum: _Optional[int] = ..., range: _Optional[_Union[KeyRange, _Mapping]] = ...) -> None: ...

class Condition(_message.Message):
    __slots__ = ("kind", "key", "value", "version")
    class Kind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        KIND_UNSPECIFIED: _ClassVar[Condition.Kind]
        ABSENT: _ClassVar[Condition.Kind]
        PRESENT: _ClassVar[Condition.Kind]
        VALUE_EQUALS: _ClassVar[Condition.Kind]
        VERSION_EQUALS: _ClassVar[Condition.Kind]
    KIND_UNSPECIFIED: Condition.Kind
    ABSENT: Condition.Kind
    PRESENT: Condition.Kind
    VALUE_EQUALS: Condition.Kind
    VERSION_EQUALS: Condition.Kind
    KIND_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    kind: Condition.Kind
    key: bytes
    value: bytes
    version: int
    def __init__(self, kind: _Optional[_Union[Condition.Kind, str]] = ..., key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., version: _Optional[int] = ...) -> None: ...

class CommitRequest(_message.Message):
    __slots__ = ("transaction_id", "read_point", "read_keys", "read_ranges", "conditions", "mutations", "priority", "lock_owner", "vote_shards", "repeatable", "durability")
    TRANSACTION_ID_FIELD_NUMBER: _ClassVar[int]
    READ_POINT_FIELD_NUMBER: _ClassVar[int]
    READ_KEYS_FIELD_NUMBER: _ClassVar[int]
    READ_RANGES_FIELD_NUMBER: _ClassVar[int]
    CONDITIONS_FIELD_NUMBER: _ClassVar[int]
    MUTATIONS_FIELD_NUMBER: _ClassVar[int]
    PRIORITY_FIELD_NUMBER: _ClassVar[int]
    LOCK_OWNER_FIELD_NUMBER: _ClassVar[int]
    VOTE_SHARDS_FIELD_NUMBER: _ClassVar[int]
    REPEATABLE_FIELD_NUMBER: _ClassVar[int]
    DURABILITY_FIELD_NUMBER: _ClassVar[int]
    transaction_id: bytes
    read_point: ReadPoint
    read_keys: _containers.RepeatedScalarFieldContainer[bytes]
    read_ranges: _containers.RepeatedCompositeFieldContainer[KeyRange]
    conditions: _containers.RepeatedCompositeFieldContainer[Condition]
    mutations: _containers.RepeatedCompositeFieldContainer[Mutation]
    priority: int
    lock_owner: int
    vote_shards: _containers.RepeatedScalarFieldContainer[int]
    repeatable: bool
    durability: Durability
    def __init__(self, transaction_id: _Optional[bytes] = ..., read_point: _Optional[_Union[ReadPoint, _Mapping]] = ..., read_keys: _Optional[_Iterable[bytes]] = ..., read_ranges: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., conditions: _Optional[_Iterable[_Union[Condition, _Mapping]]] = ..., mutations: _Optional[_Iterable[_Union[Mutation, _Mapping]]] = ..., priority: _Optional[int] = ..., lock_owner: _Optional[int] = ..., vote_shards: _Optional[_Iterable[int]] = ..., repeatable: _Optional[bool] = ..., durability: _Optional[_Union[Durability, str]] = ...) -> None: ...

class CommitResponse(_message.Message):
    __slots__ = ("commit_timestamp", "highest_vote", "transaction_id", "durability")
    COMMIT_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    HIGHEST_VOTE_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_ID_FIELD_NUMBER: _ClassVar[int]
    DURABILITY_FIELD_NUMBER: _ClassVar[int]
    commit_timestamp: int
    highest_vote: int
    transaction_id: bytes
    durability: Durability
    def __init__(self, commit_timestamp: _Optional[int] = ..., highest_vote: _Optional[int] = ..., transaction_id: _Optional[bytes] = ..., durability: _Optional[_Union[Durability, str]] = ...) -> None: ...

class ResolveRequest(_message.Message):
    __slots__ = ("request",)
    REQUEST_FIELD_NUMBER: _ClassVar[int]
    request: CommitRequest
    def __init__(self, request: _Optional[_Union[CommitRequest, _Mapping]] = ...) -> None: ...

class ResolveResponse(_message.Message):
    __slots__ = ("committed", "commit_timestamp", "durability")
    COMMITTED_FIELD_NUMBER: _ClassVar[int]
    COMMIT_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    DURABILITY_FIELD_NUMBER: _ClassVar[int]
    committed: bool
    commit_timestamp: int
    durability: Durability
    def __init__(self, committed: _Optional[bool] = ..., commit_timestamp: _Optional[int] = ..., durability: _Optional[_Union[Durability, str]] = ...) -> None: ...

class PinSnapshotRequest(_message.Message):
    __slots__ = ("read_point", "ttl_ms", "label", "holder", "holder_is_admin", "unconfirmed")
    READ_POINT_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    LABEL_FIELD_NUMBER: _ClassVar[int]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    HOLDER_IS_ADMIN_FIELD_NUMBER: _ClassVar[int]
    UNCONFIRMED_FIELD_NUMBER: _ClassVar[int]
    read_point: ReadPoint
    ttl_ms: int
    label: str
    holder: str
    holder_is_admin: bool
    unconfirmed: bool
    def __init__(self, read_point: _Optional[_Union[ReadPoint, _Mapping]] = ..., ttl_ms: _Optional[int] = ..., label: _Optional[str] = ..., holder: _Optional[str] = ..., holder_is_admin: _Optional[bool] = ..., unconfirmed: _Optional[bool] = ...) -> None: ...

class PinSnapshotResponse(_message.Message):
    __slots__ = ("read_point",)
    READ_POINT_FIELD_NUMBER: _ClassVar[int]
    read_point: ReadPoint
    def __init__(self, read_point: _Optional[_Union[ReadPoint, _Mapping]] = ...) -> None: ...

class GetTopologyRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class NodeAddress(_message.Message):
    __slots__ = ("id", "site", "client_address")
    ID_FIELD_NUMBER: _ClassVar[int]
    SITE_FIELD_NUMBER: _ClassVar[int]
    CLIENT_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    id: int
    site: str
    client_address: str
    def __init__(self, id: _Optional[int] = ..., site: _Optional[str] = ..., client_address: _Optional[str] = ...) -> None: ...

class GetTopologyResponse(_message.Message):
    __slots__ = ("deployment_id", "node_id", "site", "role", "timelines", "nodes", "shard_leaders", "epoch", "replica_shards", "awaits_standby", "attachment_count")
    DEPLOYMENT_ID_FIELD_NUMBER: _ClassVar[int]
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    SITE_FIELD_NUMBER: _ClassVar[int]
    ROLE_FIELD_NUMBER: _ClassVar[int]
    TIMELINES_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    SHARD_LEADERS_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    REPLICA_SHARDS_FIELD_NUMBER: _ClassVar[int]
    AWAITS_STANDBY_FIELD_NUMBER: _ClassVar[int]
    ATTACHMENT_COUNT_FIELD_NUMBER: _ClassVar[int]
    deployment_id: str
    node_id: int
    site: str
    role: SiteRole
    timelines: _containers.RepeatedScalarFieldContainer[int]
    nodes: _containers.RepeatedCompositeFieldContainer[NodeAddress]
    shard_leaders: _containers.RepeatedScalarFieldContainer[int]
    epoch: int
    replica_shards: _containers.RepeatedScalarFieldContainer[int]
    awaits_standby: bool
    attachment_count: int
    def __init__(self, deployment_id: _Optional[str] = ..., node_id: _Optional[int] = ..., site: _Optional[str] = ..., role: _Optional[_Union[SiteRole, str]] = ..., timelines: _Optional[_Iterable[int]] = ..., nodes: _Optional[_Iterable[_Union[NodeAddress, _Mapping]]] = ..., shard_leaders: _Optional[_Iterable[int]] = ..., epoch: _Optional[int] = ..., replica_shards: _Optional[_Iterable[int]] = ..., awaits_standby: _Optional[bool] = ..., attachment_count: _Optional[int] = ...) -> None: ...

class Error(_message.Message):
    __slots__ = ("code", "message", "key", "permanent", "lock_priority", "aborted", "node_overloaded", "byte_rate_exceeded", "not_prepared", "fork_timestamp", "has_unreachable_source", "immutable")
    class Code(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        CODE_UNSPECIFIED: _ClassVar[Error.Code]
        CONFLICT: _ClassVar[Error.Code]
        CONDITION_FAILED: _ClassVar[Error.Code]
        THROTTLED: _ClassVar[Error.Code]
        SNAPSHOT_EXPIRED: _ClassVar[Error.Code]
        LIMIT_EXCEEDED: _ClassVar[Error.Code]
        OUTCOME_UNKNOWN: _ClassVar[Error.Code]
        INVALID_ARGUMENT: _ClassVar[Error.Code]
        UNAVAILABLE: _ClassVar[Error.Code]
        WRONG_SITE: _ClassVar[Error.Code]
        PERMISSION_DENIED: _ClassVar[Error.Code]
        UNAUTHENTICATED: _ClassVar[Error.Code]
        STANDBY_BEHIND: _ClassVar[Error.Code]
        HISTORY_EXPIRED: _ClassVar[Error.Code]
        HISTORY_DIVERGED: _ClassVar[Error.Code]
    CODE_UNSPECIFIED: Error.Code
    CONFLICT: Error.Code
    CONDITION_FAILED: Error.Code
    THROTTLED: Error.Code
    SNAPSHOT_EXPIRED: Error.Code
    LIMIT_EXCEEDED: Error.Code
    OUTCOME_UNKNOWN: Error.Code
    INVALID_ARGUMENT: Error.Code
    UNAVAILABLE: Error.Code
    WRONG_SITE: Error.Code
    PERMISSION_DENIED: Error.Code
    UNAUTHENTICATED: Error.Code
    STANDBY_BEHIND: Error.Code
    HISTORY_EXPIRED: Error.Code
    HISTORY_DIVERGED: Error.Code
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    PERMANENT_FIELD_NUMBER: _ClassVar[int]
    LOCK_PRIORITY_FIELD_NUMBER: _ClassVar[int]
    ABORTED_FIELD_NUMBER: _ClassVar[int]
    NODE_OVERLOADED_FIELD_NUMBER: _ClassVar[int]
    BYTE_RATE_EXCEEDED_FIELD_NUMBER: _ClassVar[int]
    NOT_PREPARED_FIELD_NUMBER: _ClassVar[int]
    FORK_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    HAS_UNREACHABLE_SOURCE_FIELD_NUMBER: _ClassVar[int]
    IMMUTABLE_FIELD_NUMBER: _ClassVar[int]
    code: Error.Code
    message: str
    key: bytes
    permanent: bool
    lock_priority: int
    aborted: bool
    node_overloaded: bool
    byte_rate_exceeded: bool
    not_prepared: bool
    fork_timestamp: int
    has_unreachable_source: bool
    immutable: bool
    def __init__(self, code: _Optional[_Union[Error.Code, str]] = ..., message: _Optional[str] = ..., key: _Optional[bytes] = ..., permanent: _Optional[bool] = ..., lock_priority: _Optional[int] = ..., aborted: _Optional[bool] = ..., node_overloaded: _Optional[bool] = ..., byte_rate_exceeded: _Optional[bool] = ..., not_prepared: _Optional[bool] = ..., fork_timestamp: _Optional[int] = ..., has_unreachable_source: _Optional[bool] = ..., immutable: _Optional[bool] = ...) -> None: ...

class Request(_message.Message):
    __slots__ = ("id", "begin", "get", "scan", "commit", "resolve", "pin_snapshot", "get_topology")
    ID_FIELD_NUMBER: _ClassVar[int]
    BEGIN_FIELD_NUMBER: _ClassVar[int]
    GET_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    RESOLVE_FIELD_NUMBER: _ClassVar[int]
    PIN_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    GET_TOPOLOGY_FIELD_NUMBER: _ClassVar[int]
    id: int
    begin: BeginRequest
    get: GetRequest
    scan: ScanRequest
    commit: CommitRequest
    resolve: ResolveRequest
    pin_snapshot: PinSnapshotRequest
    get_topology: GetTopologyRequest
    def __init__(self, id: _Optional[int] = ..., begin: _Optional[_Union[BeginRequest, _Mapping]] = ..., get: _Optional[_Union[GetRequest, _Mapping]] = ..., scan: _Optional[_Union[ScanRequest, _Mapping]] = ..., commit: _Optional[_Union[CommitRequest, _Mapping]] = ..., resolve: _Optional[_Union[ResolveRequest, _Mapping]] = ..., pin_snapshot: _Optional[_Union[PinSnapshotRequest, _Mapping]] = ..., get_topology: _Optional[_Union[GetTopologyRequest, _Mapping]] = ...) -> None: ...

class Response(_message.Message):
    __slots__ = ("id", "begin", "get", "scan", "commit", "resolve", "pin_snapshot", "get_topology", "error")
    ID_FIELD_NUMBER: _ClassVar[int]
    BEGIN_FIELD_NUMBER: _ClassVar[int]
    GET_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    RESOLVE_FIELD_NUMBER: _ClassVar[int]
    PIN_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    GET_TOPOLOGY_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    id: int
    begin: BeginResponse
    get: GetResponse
    scan: ScanResponse
    commit: CommitResponse
    resolve: ResolveResponse
    pin_snapshot: PinSnapshotResponse
    get_topology: GetTopologyResponse
    error: Error
    def __init__(self, id: _Optional[int] = ..., begin: _Optional[_Union[BeginResponse, _Mapping]] = ..., get: _Optional[_Union[GetResponse, _Mapping]] = ..., scan: _Optional[_Union[ScanResponse, _Mapping]] = ..., commit: _Optional[_Union[CommitResponse, _Mapping]] = ..., resolve: _Optional[_Union[ResolveResponse, _Mapping]] = ..., pin_snapshot: _Optional[_Union[PinSnapshotResponse, _Mapping]] = ..., get_topology: _Optional[_Union[GetTopologyResponse, _Mapping]] = ..., error: _Optional[_Union[Error, _Mapping]] = ...) -> None: ...

class BatchRequest(_message.Message):
    __slots__ = ("requests", "term_probe", "relay_client", "compressed", "uncompressed_checksum")
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    TERM_PROBE_FIELD_NUMBER: _ClassVar[int]
    RELAY_CLIENT_FIELD_NUMBER: _ClassVar[int]
    COMPRESSED_FIELD_NUMBER: _ClassVar[int]
    UNCOMPRESSED_CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    requests: _containers.RepeatedCompositeFieldContainer[Request]
    term_probe: int
    relay_client: int
    compressed: bytes
    uncompressed_checksum: int
    def __init__(self, requests: _Optional[_Iterable[_Union[Request, _Mapping]]] = ..., term_probe: _Optional[int] = ..., relay_client: _Optional[int] = ..., compressed: _Optional[bytes] = ..., uncompressed_checksum: _Optional[int] = ...) -> None: ...

class BatchResponse(_message.Message):
    __slots__ = ("responses", "epoch", "topology_version", "term_probe", "replica_terms", "accepts_fan_out", "flush_interval_nanoseconds", "accepts_compression", "is_receiving", "accepts_checksum")
    RESPONSES_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    TOPOLOGY_VERSION_FIELD_NUMBER: _ClassVar[int]
    TERM_PROBE_FIELD_NUMBER: _ClassVar[int]
    REPLICA_TERMS_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_FAN_OUT_FIELD_NUMBER: _ClassVar[int]
    FLUSH_INTERVAL_NANOSECONDS_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_COMPRESSION_FIELD_NUMBER: _ClassVar[int]
    IS_RECEIVING_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    responses: _containers.RepeatedCompositeFieldContainer[Response]
    epoch: int
    topology_version: int
    term_probe: int
    replica_terms: ReplicaTerms
    accepts_fan_out: bool
    flush_interval_nanoseconds: int
    accepts_compression: bool
    is_receiving: bool
    accepts_checksum: bool
    def __init__(self, responses: _Optional[_Iterable[_Union[Response, _Mapping]]] = ..., epoch: _Optional[int] = ..., topology_version: _Optional[int] = ..., term_probe: _Optional[int] = ..., replica_terms: _Optional[_Union[ReplicaTerms, _Mapping]] = ..., accepts_fan_out: _Optional[bool] = ..., flush_interval_nanoseconds: _Optional[int] = ..., accepts_compression: _Optional[bool] = ..., is_receiving: _Optional[bool] = ..., accepts_checksum: _Optional[bool] = ...) -> None: ...

class ReplicaTerms(_message.Message):
    __slots__ = ("replica_ids", "terms")
    REPLICA_IDS_FIELD_NUMBER: _ClassVar[int]
    TERMS_FIELD_NUMBER: _ClassVar[int]
    replica_ids: _containers.RepeatedScalarFieldContainer[int]
    terms: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, replica_ids: _Optional[_Iterable[int]] = ..., terms: _Optional[_Iterable[int]] = ...) -> None: ...
