"""The gRPC channels to one node."""

import os
import queue
import re
import ssl
import threading
import time
import urllib.parse
from collections.abc import Callable, Generator
from dataclasses import dataclass, field
from pathlib import Path

import grpc
from google.protobuf.message import DecodeError, Message

from ._errors import CallError, InvalidArgumentError
from ._proto import feed_pb2
from ._proto import kv_pb2 as pb

type FilePath = str | os.PathLike[str]
type _ChannelOptions = dict[str, int | str]

# A smaller request takes under 2 s at the lowest rate that a node accepts.
LARGE_REQUEST_BYTES = 128 << 10
_CHANNEL_OPTIONS: _ChannelOptions = {
    "grpc.max_receive_message_length": 64 << 20,
    # A new channel must not inherit the socket or the reconnect backoff of a failed one.
    "grpc.use_local_subchannel_pool": 1,
    "grpc.enable_http_proxy": 0,
    "grpc.http2.max_pings_without_data": 0,
}
# Any received byte postpones the keepalive ping, so a response that arrives slowly is not silence.
_MAIN_CHANNEL_OPTIONS: _ChannelOptions = {
    # A node refuses more than one ping a second.
    "grpc.keepalive_time_ms": 1200,
    "grpc.http2.ping_timeout_ms": 1300,
    # The pings that estimate the bandwidth would wait behind a response, so the window is static.
    "grpc.http2.bdp_probe": 0,
    "grpc.http2.lookahead_bytes": 8 << 20,
}
# A node sends nothing during an upload, and a ping waits behind it for as long as a full socket buffer takes.
_UPLOAD_CHANNEL_OPTIONS: _ChannelOptions = {
    "grpc.keepalive_time_ms": 10_000,
    "grpc.keepalive_timeout_ms": 60_000,
    "grpc.http2.ping_timeout_ms": 60_000,
    "grpc.client_idle_timeout_ms": 10_000,
}
# A node that is cut off from its peers answers GetTopology, but fails every other call.
_AVOIDANCE_FAILURE_COUNT = 3
_AVOIDANCE_DURATION = 1.0
_CERTIFICATE_PATTERN = re.compile(rb"-----BEGIN CERTIFICATE-----[A-Za-z0-9+/=\s]+-----END CERTIFICATE-----")


def _read_certificates(path: FilePath) -> bytes:
    """Return the PEM certificates in path, or raise OSError. Without any, gRPC would trust the system's authorities."""
    certificates = b"\n".join(_CERTIFICATE_PATTERN.findall(Path(path).read_bytes()))
    if not certificates:
        raise OSError(f"{path} holds no PEM certificate")
    try:
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(cadata=certificates.decode())
    except ssl.SSLError as cause:
        raise OSError(f"{path} holds an invalid certificate: {cause}") from None
    return certificates + b"\n"


def _read_identity(path: FilePath) -> bytes:
    """Return the certificate and private key in path, or raise OSError."""
    try:
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_cert_chain(path, password="")
    except OSError as cause:
        raise OSError(f"{path} holds no PEM certificate with its key: {cause}") from None
    return Path(path).read_bytes()


@dataclass(frozen=True)
class Credentials:
    ca_file: FilePath | None
    certificate_file: FilePath | None
    token: str = field(repr=False)

    def __post_init__(self) -> None:
        if self.token and not self.ca_file and not self.certificate_file:
            raise InvalidArgumentError("a token requires TLS: set ca_file")

    def open_channel(self, address: str, extra_options: _ChannelOptions) -> grpc.Channel:
        """Read the files for each channel, so that a renewed certificate takes effect."""
        # Without a scheme, gRPC would take a host such as "unix" for one.
        target = "dns:///" + urllib.parse.quote(address, safe=":[]")
        options = _CHANNEL_OPTIONS | extra_options
        if not self.ca_file and not self.certificate_file:
            return grpc.insecure_channel(target, options.items())
        if (host := address.rpartition(":")[0]).endswith("."):
            # TLS forbids the final dot in a server name.
            options["grpc.ssl_target_name_override"] = host.removesuffix(".")
        authority = _read_certificates(self.ca_file) if self.ca_file else None
        identity = _read_identity(self.certificate_file) if self.certificate_file else None
        return grpc.secure_channel(target, grpc.ssl_channel_credentials(authority, identity, identity), options.items())


def _run_without_signals[T](call: Callable[[], T]) -> T:
    """Keep call off the main thread. A signal handler's exception there can leave a lock of grpcio held for good."""
    if threading.current_thread() is not threading.main_thread():
        return call()
    outcomes: queue.SimpleQueue[tuple[T] | Exception] = queue.SimpleQueue()

    def record_outcome() -> None:
        try:
            outcomes.put((call(),))
        except Exception as error:
            outcomes.put(error)

    thread = threading.Thread(target=record_outcome, name="plimsoll call", daemon=True)
    try:
        thread.start()
    except RuntimeError:
        # No thread starts during the interpreter's shutdown, or beyond the process's limit.
        if thread.ident is not None:
            raise
        return call()
    outcome = outcomes.get()
    if isinstance(outcome, Exception):
        raise outcome
    return outcome[0]


class Connection:
    def __init__(self, address: str, credentials: Credentials, deployment_id: str) -> None:
        self.address = address
        self.deployment_id = deployment_id
        self._token = credentials.token
        self._channel = credentials.open_channel(address, _MAIN_CHANNEL_OPTIONS)
        # It connects at the first large request, and is closed when the main channel finds the node silent.
        self._upload_channel = credentials.open_channel(address, _UPLOAD_CHANNEL_OPTIONS)
        self._consecutive_failure_count = 0
        self._last_failure_time = 0.0

    def is_avoided(self) -> bool:
        """Whether the node has just failed several calls, so that others are preferred."""
        return (
            self._consecutive_failure_count >= _AVOIDANCE_FAILURE_COUNT
            and time.monotonic() - self._last_failure_time < _AVOIDANCE_DURATION
        )

    def call_method[R: Message](
        self, method: str, request: Message, response_type: type[R], timeout: float, service: str = "KeyValue"
    ) -> R:
        """Call a unary method once. A failure is a CallError."""
        return _run_without_signals(lambda: self._send_request(f"{service}/{method}", request, response_type, timeout))

    def _send_request[R: Message](self, method: str, request: Message, response_type: type[R], timeout: float) -> R:
        encoded = request.SerializeToString()
        channel = self._channel if len(encoded) < LARGE_REQUEST_BYTES else self._upload_channel
        try:
            stub = channel.unary_unary(f"/plimsoll.v1.{method}")
            response = response_type.FromString(stub(encoded, timeout=timeout, metadata=self._build_metadata()))
        except (grpc.RpcError, ValueError, DecodeError) as cause:  # A closed channel raises ValueError.
            failure = CallError(self.address, cause)
            if failure.detail.code in (pb.Error.UNAVAILABLE, pb.Error.OUTCOME_UNKNOWN, pb.Error.WRONG_SITE):
                self._consecutive_failure_count += 1
                self._last_failure_time = time.monotonic()
            if channel is self._upload_channel and failure.has_lost_connection:
                # The pool then opens new channels, which read the certificate files again.
                self.close()
            raise failure from None
        if method != "KeyValue/GetTopology":
            self._consecutive_failure_count = 0
        return response

    def stream_feed(self, request: feed_pb2.WatchRequest) -> Generator[feed_pb2.WatchResponse]:
        try:
            stub = self._channel.unary_stream("/plimsoll.v1.Feed/Watch")
            stream = stub(request.SerializeToString(), metadata=self._build_metadata())
            try:
                yield from map(feed_pb2.WatchResponse.FromString, stream)
            finally:
                stream.cancel()
        except (grpc.RpcError, ValueError, DecodeError) as cause:
            raise CallError(self.address, cause) from None

    def close(self) -> None:
        """Close the channels, which fails their calls in flight."""
        self._channel.close()
        self._upload_channel.close()

    def _build_metadata(self) -> list[tuple[str, str]]:
        metadata = [("authorization", f"Bearer {self._token}")] if self._token else []
        if self.deployment_id:
            metadata.append(("plimsoll-deployment-id", self.deployment_id))
        return metadata
