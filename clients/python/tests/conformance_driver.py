"""The driver for internal/testing/conformance, whose README defines the protocol."""

import base64
import contextlib
import itertools
import json
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import plimsoll

type Message = dict[str, Any]

ERROR_NAMES: dict[type[Exception], str] = {
    plimsoll.ConflictError: "conflict",
    plimsoll.ConditionFailedError: "condition_failed",
    plimsoll.ThrottledError: "throttled",
    plimsoll.SnapshotExpiredError: "snapshot_expired",
    plimsoll.LimitExceededError: "limit_exceeded",
    plimsoll.OutcomeUnknownError: "outcome_unknown",
    plimsoll.InvalidArgumentError: "invalid_argument",
    plimsoll.UnavailableError: "unavailable",
    plimsoll.PermissionDeniedError: "permission_denied",
    plimsoll.ImmutableError: "immutable",
    plimsoll.HistoryExpiredError: "history_expired",
    plimsoll.HistoryDivergedError: "history_diverged",
    plimsoll.StandbyBehindError: "standby_behind",
    plimsoll.ClosedError: "closed",
}


class ApplicationError(Exception):
    pass


def decode_field(message: Message, name: str) -> bytes:
    return base64.b64decode(message.get(name) or "")


def run_steps(target: Any, steps: list[Message]) -> list[list[Message]]:
    """Run steps on a Transaction, OneShot or Snapshot, and return the reads."""
    reads: list[list[plimsoll.Row | None]] = []
    for step in steps:
        key, value = decode_field(step, "key"), decode_field(step, "value")
        key_range = plimsoll.Range(decode_field(step, "start"), decode_field(step, "end"))
        if step.get("shard") is not None:
            key_range = key_range.in_shard(step["shard"])
        match step["op"]:
            case "get":
                reads.append(target.get_many(map(base64.b64decode, step["keys"])))
            case "get_for_update":
                reads.append(target.get_many_for_update(map(base64.b64decode, step["keys"])))
            case "scan":
                reads.append(
                    list(target.scan(key_range, limit=step.get("limit") or None, reverse=bool(step.get("reverse"))))
                )
            case "append":
                [row] = target.get_many([key])
                reads.append([row])
                target.put(key, (row.value if row else b"") + value)
            case "put" | "require_value":
                getattr(target, step["op"])(key, value)
            case "delete" | "require_absent" | "require_present":
                getattr(target, step["op"])(key)
            case "require_version":
                target.require_version(key, int(step.get("version", 0)))
            case "delete_range":
                target.delete_range(key_range)
            case "add":
                bounds = {name: int(step.get(name, 0)) for name in ("minimum", "maximum") if step.get("bounded")}
                target.add(key, int(step.get("amount", 0)), **bounds)
            case "set_standby_durability":
                target.set_durability(plimsoll.Durability.STANDBY)
            case "sleep":
                time.sleep(step["duration_ms"] / 1000)
            case "fail":
                raise ApplicationError
            case unknown:
                raise ValueError(f"unknown step {unknown!r}")
    return [
        [{"key": row.key, "value": row.value, "version": str(row.version)} for row in rows if row] for rows in reads
    ]


def encode_result(result: plimsoll.Result[Any]) -> Message:
    point = plimsoll.ReadPoint(result.commit_timestamp, result.timeline)
    durability = "" if result.durability is plimsoll.Durability.DEFAULT else result.durability.name.lower()
    return {"reads": result.value, "transaction_id": result.transaction_id, "durability": durability} | encode_point(
        point
    )


def encode_point(point: plimsoll.ReadPoint) -> Message:
    return {"timestamp": str(point.timestamp), "timeline": str(point.timeline)}


def encode_mutations(mutations: list[plimsoll.Mutation]) -> list[Message]:
    return [{"op": item.kind, "key": item.key, "value": item.value, "amount": str(item.amount)} for item in mutations]


def encode_lost_transaction(lost: plimsoll.LostTransaction) -> Message:
    return {"transaction_id": lost.transaction_id, "state": lost.state, "mutations": encode_mutations(lost.mutations)}


def encode_transaction(transaction: plimsoll.CommittedTransaction) -> Message:
    return {
        "timestamp": str(transaction.timestamp),
        "transaction_id": transaction.transaction_id,
        "mutations": encode_mutations(transaction.mutations),
    }


class Driver:
    client: plimsoll.Client

    def __init__(self) -> None:
        self.snapshots: dict[int, plimsoll.Snapshot] = {}
        self.output_lock = threading.Lock()

    def run_request(self, request: Message) -> Message:
        timeout, steps, standby = request["timeout_ms"] / 1000, request.get("steps", []), bool(request.get("standby"))
        point = plimsoll.ReadPoint(int(request.get("timestamp", 0)), int(request.get("timeline", 0)))
        max_age = plimsoll.ANY_AGE if request.get("any_age") else request.get("max_age_ms", 0) / 1000 or None
        match request["op"]:
            case "open":
                self.client = plimsoll.Client(
                    request["endpoints"],
                    ca_file=request.get("ca_file"),
                    certificate_file=request.get("certificate_file"),
                    token=request.get("token", ""),
                    timeout=timeout,
                )
            case "close":
                self.client.close()
            case "update":
                return encode_result(
                    self.client.update(lambda transaction: run_steps(transaction, steps), timeout=timeout)
                )
            case "commit":
                one_shot = plimsoll.OneShot()
                run_steps(one_shot, steps)
                return encode_result(self.client.commit(one_shot, timeout=timeout))
            case "view":
                return self.client.view(
                    lambda view: {"reads": run_steps(view, steps)} | encode_point(view.get_read_point()),
                    standby=standby,
                    max_age=max_age,
                    timeout=timeout,
                )
            case "wait_for_standby":
                self.client.wait_for_standby(plimsoll.Result(None, point.timestamp, point.timeline), timeout=timeout)
            case "get_shard_count":
                return {"count": self.client.get_shard_count()}
            case "find_lost":
                ids = map(base64.b64decode, request["transaction_ids"])
                lookup = self.client.find_lost_transactions(ids, timeout=timeout)
                entries = list(map(encode_lost_transaction, lookup.transactions))
                return {"transactions": entries, "incomplete_reason": lookup.incomplete_reason}
            case "open_snapshot":
                snapshot = self.client.open_snapshot(standby=standby, max_age=max_age, timeout=timeout)
                self.snapshots[request["id"]] = snapshot
                return encode_point(snapshot.read_point)
            case "read_snapshot":
                return {"reads": run_steps(self.snapshots[request["snapshot"]], steps)}
            case "close_snapshot":
                self.snapshots[request["snapshot"]].close()
            case "watch":
                feed = self.client.watch(after=point, prefix=decode_field(request, "prefix"))
                with contextlib.closing(feed):
                    transactions = (encode_transaction(item) for batch in feed for item in batch.transactions)
                    return {"transactions": list(itertools.islice(transactions, request["count"]))}
            case unknown:
                raise ValueError(f"unknown request {unknown!r}")
        return {}

    def answer_request(self, request: Message) -> None:
        response: Message
        try:
            response = self.run_request(request)
        except ApplicationError:
            response = {"error": "application"}
        except Exception as error:
            response = {"error": ERROR_NAMES.get(type(error), "unexpected"), "message": traceback.format_exc(limit=-2)}
            response |= {name: getattr(error, name, None) for name in ("key", "transaction_id")}
        line = json.dumps(response | {"id": request["id"]}, default=lambda data: base64.b64encode(data).decode())
        with self.output_lock:
            print(line, flush=True)


if __name__ == "__main__":
    driver = Driver()
    with ThreadPoolExecutor(max_workers=64) as executor:
        for request_line in sys.stdin:
            executor.submit(driver.answer_request, json.loads(request_line))
