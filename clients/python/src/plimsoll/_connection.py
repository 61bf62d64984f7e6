"""A gRPC channel to one node."""

import os
import queue
import re
import ssl
import threading
from collections.abc import Callable, Generator
from dataclasses import dataclass, field
from pathlib import Path

import grpc
from google.protobuf.message import Message

from ._errors import CallError, InvalidArgumentError
from ._proto import feed_pb2

type FilePath = str | os.PathLike[str]

_CHANNEL_OPTIONS = (
    ("grpc.max_receive_message_length", 64 << 20),
    # A new channel must not inherit the socket or the reconnect backoff of a failed one.
    ("grpc.use_local_subchannel_pool", 1),
)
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

    def open_channel(self, address: str) -> grpc.Channel:
        """Read the files for each channel, so that a renewed certificate takes effect."""
        if not self.ca_file and not self.certificate_file:
            return grpc.insecure_channel(address, _CHANNEL_OPTIONS)
        authority = _read_certificates(self.ca_file) if self.ca_file else None
        identity = _read_identity(self.certificate_file) if self.certificate_file else None
        return grpc.secure_channel(
            address, grpc.ssl_channel_credentials(authority, identity, identity), _CHANNEL_OPTIONS
        )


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
        self._channel = credentials.open_channel(address)

    def call_method[R: Message](self, method: str, request: Message, response_type: type[R], timeout: float) -> R:
        """Call a unary method of KeyValue once. A failure is a CallError."""
        return _run_without_signals(lambda: self._send_request(method, request, response_type, timeout))

    def _send_request[R: Message](self, method: str, request: Message, response_type: type[R], timeout: float) -> R:
        try:
            stub = self._channel.unary_unary(f"/plimsoll.v1.KeyValue/{method}")
            reply = stub(request.SerializeToString(), timeout=timeout, metadata=self._build_metadata())
        except (grpc.RpcError, ValueError) as cause:  # A closed channel raises ValueError.
            raise CallError(self.address, cause) from None
        return response_type.FromString(reply)

    def stream_feed(self, request: feed_pb2.WatchRequest) -> Generator[feed_pb2.WatchResponse]:
        try:
            stub = self._channel.unary_stream("/plimsoll.v1.Feed/Watch")
            stream = stub(request.SerializeToString(), metadata=self._build_metadata())
            try:
                yield from map(feed_pb2.WatchResponse.FromString, stream)
            finally:
                stream.cancel()
        except (grpc.RpcError, ValueError) as cause:
            raise CallError(self.address, cause) from None

    def close(self) -> None:
        """Close the channel, which fails its calls in flight."""
        self._channel.close()

    def _build_metadata(self) -> list[tuple[str, str]]:
        metadata = [("authorization", f"Bearer {self._token}")] if self._token else []
        if self.deployment_id:
            metadata.append(("plimsoll-deployment-id", self.deployment_id))
        return metadata
