"""What the conformance suite does not cover, against a real node. PLIMSOLL_TEST_BINARY names the server's binary."""

import contextlib
import itertools
import math
import multiprocessing
import os
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

import plimsoll
from plimsoll import Client, Range, Transaction


@contextlib.contextmanager
def run_node(directory: Path, *flags: str) -> Iterator[str]:
    command = [os.environ.get("PLIMSOLL_TEST_BINARY", "plimsoll"), "--dir", str(directory), "local"]
    try:
        subprocess.run(
            [*command, "up", "--no-standby", "--primary-nodes=1", "--shards=2", "--memory=256MiB", *flags], check=True
        )
        yield tomllib.loads((directory / "plimsoll.toml").read_text())["nodes"][0]["client_address"]
    finally:
        subprocess.run([*command, "down"], check=True)


@pytest.fixture(scope="module")
def endpoint(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    with run_node(tmp_path_factory.mktemp("cluster")) as address:
        yield address


@pytest.fixture
def db(endpoint: str) -> Iterator[Client]:
    with Client(endpoint) as client:
        yield client


def test_quick_start(endpoint: str, tmp_path: Path) -> None:
    program = (Path(__file__).parents[1] / "README.md").read_text().split("```python")[1].split("```")[0]
    output = subprocess.check_output([sys.executable, "-c", program, endpoint], cwd=tmp_path, text=True)
    assert output == "b'delivered' b'-1200'\n"


def test_client_certificate(tmp_path: Path) -> None:
    with run_node(tmp_path, "--tls") as address:
        ca_file, certificate_file = next(tmp_path.rglob("ca.crt")), next(tmp_path.rglob("client-admin.pem"))
        with Client(address, ca_file=ca_file, certificate_file=certificate_file) as client:
            assert client.put(b"key", b"").commit_timestamp
        with pytest.raises(plimsoll.PermissionDeniedError):
            Client(address, ca_file=ca_file)


def test_invalid_configuration(endpoint: str, tmp_path: Path) -> None:
    with pytest.raises(plimsoll.InvalidArgumentError, match="HOST:PORT"):
        Client("")
    with pytest.raises(plimsoll.InvalidArgumentError, match="ca_file"):
        Client(endpoint, ca_file=tmp_path / "absent")
    (tmp_path / "empty").touch()
    with pytest.raises(plimsoll.InvalidArgumentError, match="no PEM certificate with its key"):
        Client(endpoint, certificate_file=tmp_path / "empty")
    with pytest.raises(plimsoll.PlimsollError, match="deployment"):
        Client(endpoint, deployment_id="other")


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_child_gets_error(db: Client, endpoint: str) -> None:
    def run_child() -> None:
        with pytest.raises(plimsoll.ClosedError, match="forked"):
            db.get(b"key")
        db.close()
        with pytest.raises(plimsoll.ClosedError, match="forked"):
            Client(endpoint)

    child = multiprocessing.get_context("fork").Process(target=run_child, daemon=True)
    child.start()
    child.join(60)
    assert child.exitcode == 0
    assert db.put(b"parent", b"").commit_timestamp


@pytest.mark.parametrize(
    "write",
    [
        lambda target: target.put("text", b""),
        lambda target: target.add(b"key", 2**63),
        lambda target: target.add(b"key", 1.5),
    ],
)
def test_caught_error_fails_commit(db: Client, write: Callable[[Any], None]) -> None:
    def write_partially(transaction: Transaction) -> None:
        transaction.put(b"partial", b"")
        with contextlib.suppress(plimsoll.InvalidArgumentError):
            write(transaction)

    with pytest.raises(plimsoll.InvalidArgumentError):
        db.update(write_partially)
    assert db.get(b"partial") is None


def test_use_after_end(db: Client) -> None:
    rows = db.view(lambda transaction: transaction.scan(Range()))
    with pytest.raises(plimsoll.ClosedError):
        next(rows)
    db.close()
    with pytest.raises(plimsoll.ClosedError):
        db.get(b"key")


@pytest.mark.parametrize(("reverse", "inserted_key"), [(False, b"queue/1"), (True, b"queue/9")])
def test_abandoned_scan_conflicts_with_phantom(db: Client, reverse: bool, inserted_key: bytes) -> None:
    queue, pending_keys = Range.from_prefix(b"queue/"), [inserted_key]
    db.put(b"queue/5", b"")

    def consume_first(transaction: Transaction) -> bytes:
        row = next(transaction.scan(queue, reverse=reverse))
        if pending_keys:
            db.put(pending_keys.pop(), b"")
        transaction.delete(row.key)
        return row.key

    assert db.update(consume_first).value == inserted_key


def test_get_many_spans_requests(db: Client) -> None:
    keys, one_shot = [b"many/%d" % index for index in range(2500)], plimsoll.OneShot()
    for key in keys:
        one_shot.put(key, key)
    db.commit(one_shot)
    rows = db.update(lambda transaction: transaction.get_many_for_update(keys)).value
    assert [row.value for row in rows if row] == keys


def test_snapshot_outlives_ttl(db: Client) -> None:
    db.put(b"pinned", b"old")
    with db.open_snapshot(ttl=5) as snapshot:
        db.put(b"pinned", b"new")
        time.sleep(7)
        assert snapshot.get(b"pinned") == b"old"


def test_feed_resumes_after_each_transaction(db: Client) -> None:
    start = db.view(Transaction.get_read_point)
    timestamps = [db.put(b"feed/key", b"").commit_timestamp for _ in range(3)]

    def read_feed(**options: Any) -> list[plimsoll.CommittedTransaction]:
        batches = db.watch(prefix=b"feed/", end_timestamp=timestamps[-1], **options)
        return list(itertools.chain.from_iterable(batch.transactions for batch in batches))

    transactions = read_feed(after=start)
    assert [transaction.timestamp for transaction in transactions] == timestamps
    for index, transaction in enumerate(transactions):
        assert [later.timestamp for later in read_feed(resume_token=transaction.resume_token)] == timestamps[
            index + 1 :
        ]


@pytest.mark.parametrize(
    "call",
    [
        lambda db: db.get(b"key", timeout="1"),
        lambda db: db.get(b"key", timeout=math.nan),
        lambda db: db.open_snapshot(ttl=math.inf),
        lambda db: db.open_snapshot(label=1),
        lambda db: db.watch(timeout=0),
        lambda db: db.watch(end_timestamp=-1),
        lambda db: db.watch(prefix="text"),
    ],
)
def test_invalid_argument(db: Client, call: Callable[[Any], object]) -> None:
    with pytest.raises(plimsoll.InvalidArgumentError):
        call(db)


def test_feed_starts_at_the_call(db: Client) -> None:
    feed = db.watch(prefix=b"late/")
    db.put(b"late/first", b"")
    # The client learns of later epochs meanwhile.
    time.sleep(3)
    db.put(b"late/second", b"")
    with contextlib.closing(feed):
        first = next(transaction for batch in feed for transaction in batch.transactions)
    assert first.mutations[0].key == b"late/first"
