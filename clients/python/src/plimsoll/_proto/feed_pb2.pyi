from plimsoll._proto import kv_pb2 as _kv_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class WatchRequest(_message.Message):
    __slots__ = ("resume_token", "timeline", "after_timestamp", "allows_earlier_start", "start_wall_time", "end_timestamp", "end_wall_time", "prefix", "partition", "partition_count", "include_system_keys", "unconfirmed", "accepts_compression", "accepts_fingerprints", "accepts_long_tokens")
    RESUME_TOKEN_FIELD_NUMBER: _ClassVar[int]
    TIMELINE_FIELD_NUMBER: _ClassVar[int]
    AFTER_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    ALLOWS_EARLIER_START_FIELD_NUMBER: _ClassVar[int]
    START_WALL_TIME_FIELD_NUMBER: _ClassVar[int]
    END_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    END_WALL_TIME_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    PARTITION_COUNT_FIELD_NUMBER: _ClassVar[int]
    INCLUDE_SYSTEM_KEYS_FIELD_NUMBER: _ClassVar[int]
    UNCONFIRMED_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_COMPRESSION_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_FINGERPRINTS_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_LONG_TOKENS_FIELD_NUMBER: _ClassVar[int]
    resume_token: bytes
    timeline: int
    after_timestamp: int
    allows_earlier_start: bool
    start_wall_time: int
    end_timestamp: int
    end_wall_time: int
    prefix: bytes
    partition: int
    partition_count: int
    include_system_keys: bool
    unconfirmed: bool
    accepts_compression: bool
    accepts_fingerprints: bool
    accepts_long_tokens: bool
    def __init__(self, resume_token: _Optional[bytes] = ..., timeline: _Optional[int] = ..., after_timestamp: _Optional[int] = ..., allows_earlier_start: _Optional[bool] = ..., start_wall_time: _Optional[int] = ..., end_timestamp: _Optional[int] = ..., end_wall_time: _Optional[int] = ..., prefix: _Optional[bytes] = ..., partition: _Optional[int] = ..., partition_count: _Optional[int] = ..., include_system_keys: _Optional[bool] = ..., unconfirmed: _Optional[bool] = ..., accepts_compression: _Optional[bool] = ..., accepts_fingerprints: _Optional[bool] = ..., accepts_long_tokens: _Optional[bool] = ...) -> None: ...

class Transaction(_message.Message):
    __slots__ = ("timestamp", "id", "wall_time", "mutations", "next_fingerprint")
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    WALL_TIME_FIELD_NUMBER: _ClassVar[int]
    MUTATIONS_FIELD_NUMBER: _ClassVar[int]
    NEXT_FINGERPRINT_FIELD_NUMBER: _ClassVar[int]
    timestamp: int
    id: bytes
    wall_time: int
    mutations: _containers.RepeatedCompositeFieldContainer[_kv_pb2.Mutation]
    next_fingerprint: int
    def __init__(self, timestamp: _Optional[int] = ..., id: _Optional[bytes] = ..., wall_time: _Optional[int] = ..., mutations: _Optional[_Iterable[_Union[_kv_pb2.Mutation, _Mapping]]] = ..., next_fingerprint: _Optional[int] = ...) -> None: ...

class WatchResponse(_message.Message):
    __slots__ = ("transactions", "resolved_timestamp", "resolved_wall_time", "timeline", "resume_token", "stalled", "compressed", "uncompressed_checksum")
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    RESOLVED_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    RESOLVED_WALL_TIME_FIELD_NUMBER: _ClassVar[int]
    TIMELINE_FIELD_NUMBER: _ClassVar[int]
    RESUME_TOKEN_FIELD_NUMBER: _ClassVar[int]
    STALLED_FIELD_NUMBER: _ClassVar[int]
    COMPRESSED_FIELD_NUMBER: _ClassVar[int]
    UNCOMPRESSED_CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    transactions: _containers.RepeatedCompositeFieldContainer[Transaction]
    resolved_timestamp: int
    resolved_wall_time: int
    timeline: int
    resume_token: bytes
    stalled: bool
    compressed: bytes
    uncompressed_checksum: int
    def __init__(self, transactions: _Optional[_Iterable[_Union[Transaction, _Mapping]]] = ..., resolved_timestamp: _Optional[int] = ..., resolved_wall_time: _Optional[int] = ..., timeline: _Optional[int] = ..., resume_token: _Optional[bytes] = ..., stalled: _Optional[bool] = ..., compressed: _Optional[bytes] = ..., uncompressed_checksum: _Optional[int] = ...) -> None: ...
