"""The outcome that the client reports for each sequence of replies to a commit."""

import os
import signal
import sys
import threading
import time
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from google.rpc import status_pb2
from grpc_status import rpc_status

import plimsoll
from plimsoll._connection import Connection
from plimsoll._locks import Locks
from plimsoll._pool import Pool
from plimsoll._proto import kv_pb2 as pb

LOST = pb.Error()
CONFLICT = pb.Error(code=pb.Error.CONFLICT, aborted=True)
DENIED = pb.Error(code=pb.Error.UNAUTHENTICATED)
EXPIRED = pb.Error(code=pb.Error.OUTCOME_UNKNOWN, permanent=True, not_prepared=True)
UNAVAILABLE = pb.Error(code=pb.Error.UNAVAILABLE)
UNKNOWN = pb.Error(code=pb.Error.OUTCOME_UNKNOWN)


class ScriptedNode:
    """Answers commits with errors, in order, and then with success."""

    client: plimsoll.Client

    def __init__(self) -> None:
        self.errors: list[pb.Error] = []
        self.transaction_ids: set[bytes] = set()
        self.interrupts_caller = False
        self.stopped = threading.Event()

    def get_topology(self, request: bytes, context: grpc.ServicerContext) -> bytes:
        return pb.GetTopologyResponse(role=pb.PRIMARY, timelines=[1], epoch=1).SerializeToString()

    def begin_transaction(self, request: bytes, context: grpc.ServicerContext) -> bytes:
        return pb.BeginResponse(read_point=pb.ReadPoint(timestamp=1 << 16, timeline=1)).SerializeToString()

    def commit_transaction(self, request: bytes, context: grpc.ServicerContext) -> bytes:
        self.transaction_ids.add(pb.CommitRequest.FromString(request).transaction_id)
        if self.interrupts_caller:
            os.kill(os.getpid(), signal.SIGINT)
            self.stopped.wait()
        if self.errors:
            status = status_pb2.Status(code=grpc.StatusCode.UNAVAILABLE.value[0])
            if (error := self.errors.pop(0)) is not LOST:
                status.details.add().Pack(error)
            context.abort_with_status(rpc_status.to_status(status))
        return pb.CommitResponse(commit_timestamp=7).SerializeToString()


@pytest.fixture
def node() -> Iterator[ScriptedNode]:
    scripted = ScriptedNode()
    methods = {
        "GetTopology": scripted.get_topology,
        "Begin": scripted.begin_transaction,
        "Commit": scripted.commit_transaction,
    }
    handlers = {name: grpc.unary_unary_rpc_method_handler(method) for name, method in methods.items()}
    server = grpc.server(
        ThreadPoolExecutor(4), [grpc.method_handlers_generic_handler("plimsoll.v1.KeyValue", handlers)]
    )
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    with plimsoll.Client(f"127.0.0.1:{port}") as scripted.client:
        yield scripted
    scripted.stopped.set()
    server.stop(None)


@pytest.mark.parametrize(
    ("errors", "expected_id_count"),
    [([LOST], 1), ([UNKNOWN], 1), ([LOST, UNAVAILABLE], 1), ([LOST, CONFLICT], 2), ([EXPIRED], 2)],
)
def test_new_id_needs_proof_of_abort(node: ScriptedNode, errors: list[pb.Error], expected_id_count: int) -> None:
    node.errors = list(errors)
    assert node.client.put(b"key", b"").commit_timestamp == 7
    assert len(node.transaction_ids) == expected_id_count


@pytest.mark.parametrize("refusal", [DENIED, EXPIRED])
def test_refusal_after_lost_reply_is_unknown_outcome(node: ScriptedNode, refusal: pb.Error) -> None:
    node.errors = [LOST, refusal]
    with pytest.raises(plimsoll.OutcomeUnknownError) as raised:
        node.client.put(b"key", b"")
    assert node.transaction_ids == {raised.value.transaction_id}


def test_refusal_of_only_call_is_definite(node: ScriptedNode) -> None:
    node.errors = [DENIED]
    with pytest.raises(plimsoll.PermissionDeniedError):
        node.client.put(b"key", b"")


def test_range_delete_that_older_release_refuses_is_explained(node: ScriptedNode) -> None:
    node.errors = 2 * [pb.Error(code=pb.Error.INVALID_ARGUMENT, message="a key is empty")]
    with pytest.raises(plimsoll.InvalidArgumentError, match="has no range deletes"):
        node.client.delete_range(plimsoll.Range.from_prefix(b"key"))
    with pytest.raises(plimsoll.InvalidArgumentError, match="a key is empty"):
        node.client.put(b"", b"")


def test_asynchronous_function_is_refused(node: ScriptedNode) -> None:
    async def write_row(transaction: plimsoll.Transaction) -> None:
        transaction.put(b"key", b"")

    with pytest.raises(plimsoll.InvalidArgumentError, match="asynchronous"):
        node.client.update(write_row)


def test_interrupt_while_unlocking_is_unknown_outcome(node: ScriptedNode, monkeypatch: pytest.MonkeyPatch) -> None:
    def release(locks: Locks, pool: object, released_keys: object = None) -> None:
        if released_keys is not None:
            raise KeyboardInterrupt

    monkeypatch.setattr(Locks, "release", release)
    with pytest.raises(KeyboardInterrupt) as raised:
        node.client.put(b"key", b"")
    assert isinstance(raised.value, plimsoll.OutcomeUnknownError)


def test_interrupt_is_unknown_outcome(node: ScriptedNode) -> None:
    # A shell starts background jobs with SIGINT ignored.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    node.interrupts_caller = True
    with pytest.raises(KeyboardInterrupt) as raised:
        node.client.put(b"key", b"")
    assert isinstance(raised.value, plimsoll.OutcomeUnknownError)


def test_generator_function_is_refused(node: ScriptedNode) -> None:
    def write_row(transaction: plimsoll.Transaction) -> Iterator[None]:
        transaction.put(b"key", b"")
        yield

    async def write_row_asynchronously(transaction: plimsoll.Transaction) -> AsyncIterator[None]:
        transaction.put(b"key", b"")
        yield

    def call_with_arguments(*arguments: plimsoll.Transaction) -> Iterator[None]:
        yield from write_row(*arguments)

    def write_and_return_generator(transaction: plimsoll.Transaction) -> Iterator[int]:
        transaction.put(b"key", b"")
        return (number for number in range(2))

    for function in (write_row, write_row_asynchronously, call_with_arguments):
        with pytest.raises(plimsoll.InvalidArgumentError, match="generator"):
            node.client.update(function)
    assert list(node.client.update(write_and_return_generator).value) == [0, 1]


def test_exit_during_commit_is_unknown_outcome(node: ScriptedNode) -> None:
    previous_handler = signal.signal(signal.SIGINT, lambda *_: sys.exit(3))
    node.interrupts_caller = True
    with pytest.raises(SystemExit) as raised:
        node.client.put(b"key", b"")
    signal.signal(signal.SIGINT, previous_handler)
    assert raised.value.code == 3
    assert isinstance(raised.value, plimsoll.OutcomeUnknownError)
    assert node.transaction_ids == {raised.value.transaction_id}


def test_interrupt_after_commit_is_unknown_outcome(node: ScriptedNode, monkeypatch: pytest.MonkeyPatch) -> None:
    def interrupt_caller(*_: object) -> None:
        raise KeyboardInterrupt

    monkeypatch.setattr("plimsoll._transaction.Result", interrupt_caller)
    with pytest.raises(KeyboardInterrupt) as raised:
        node.client.put(b"key", b"")
    assert isinstance(raised.value, plimsoll.OutcomeUnknownError)


def test_main_thread_does_not_enter_grpc(node: ScriptedNode, monkeypatch: pytest.MonkeyPatch) -> None:
    calling_threads = set()

    def record_thread(connection: Connection) -> list[tuple[str, str]]:
        calling_threads.add(threading.current_thread())
        return []

    monkeypatch.setattr(Connection, "_build_metadata", record_thread)
    node.client.put(b"key", b"")
    assert calling_threads
    assert threading.main_thread() not in calling_threads


def test_commit_works_if_no_thread_can_start(node: ScriptedNode, monkeypatch: pytest.MonkeyPatch) -> None:
    start_thread = threading.Thread.start

    def refuse_main_thread(thread: threading.Thread) -> None:
        if threading.current_thread() is threading.main_thread():
            raise RuntimeError("can't create new thread at interpreter shutdown")
        start_thread(thread)

    with monkeypatch.context() as patch:
        patch.setattr(threading.Thread, "start", refuse_main_thread)
        assert node.client.put(b"key", b"").commit_timestamp == 7


def test_timeout_after_conflict_is_conflict(node: ScriptedNode) -> None:
    def write_slowly(transaction: plimsoll.Transaction) -> None:
        transaction.put(b"key", b"")
        if not node.errors:
            time.sleep(3)

    node.errors = [CONFLICT]
    with pytest.raises(plimsoll.ConflictError):
        node.client.update(write_slowly, timeout=3)


def test_monitor_survives_unexpected_error(node: ScriptedNode, monkeypatch: pytest.MonkeyPatch) -> None:
    has_raised = threading.Event()

    def raise_error(*_: object) -> None:
        has_raised.set()
        raise ZeroDivisionError

    with monkeypatch.context() as patch:
        patch.setattr(Pool, "_record_topology", raise_error)
        assert has_raised.wait(60)
    has_polled = threading.Event()
    monkeypatch.setattr(Pool, "_record_topology", lambda *_: has_polled.set())
    assert has_polled.wait(20)


def test_close_ends_threads(node: ScriptedNode) -> None:
    monitors = [thread for thread in threading.enumerate() if thread.name.startswith("plimsoll 127.0.0.1")]
    node.client.close()
    assert monitors
    assert not any(monitor.is_alive() for monitor in monitors)
