// Runs against the nodes in PLIMSOLL_ENDPOINTS. node_test.go starts them.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { Code, ConnectError } from "@connectrpc/connect";
import { Error_Code } from "./generated/api/plimsollv1/kv_pb.js";
import { Database, OutcomeUnknownError } from "./plimsoll.js";

const urls = process.env.PLIMSOLL_ENDPOINTS.split(",").map((endpoint) => `http://${endpoint}`);
const database = new Database(urls);
const read = (key) => database.update((transaction) => transaction.get(key));

/** Returns an interceptor that fails the first `count` calls of `method`, before or after they are sent. */
function failCalls(method, count, { send }) {
  return (next) => async (request) => {
    if (request.method.name !== method || count-- <= 0) return next(request);
    if (send) await next(request);
    throw new ConnectError("connection reset", Code.Unavailable);
  };
}

test("concurrent read-modify-write transactions lose no update", async () => {
  const key = randomUUID();
  const increment = async (transaction) => transaction.put(key, `${Number((await transaction.get(key)) ?? 0) + 1}`);
  await Promise.all(Array.from({ length: 10 }, () => database.update(increment)));
  assert.equal(await read(key), "10");
});

for (const send of [true, false]) {
  test(`a commit is applied once when its ${send ? "reply" : "request"} is lost`, async () => {
    const interceptors = [failCalls("Commit", 3, { send })];
    const key = randomUUID();
    let attemptCount = 0;
    await new Database(urls, { interceptors }).update((transaction) => {
      attemptCount++;
      transaction.add(key, 1n);
    });
    assert.equal(await read(key), "1");
    assert.equal(attemptCount, 1);
  });
}

test("an unresolved commit is reported and applied once", async () => {
  const interceptors = [failCalls("Commit", Infinity, { send: true })];
  const key = randomUUID();
  const update = new Database(urls, { interceptors, timeoutMs: 3_000 }).update((transaction) => transaction.add(key, 1n));
  await assert.rejects(update, OutcomeUnknownError);
  assert.equal(await read(key), "1");
});

test("a failed bound is reported with its key", async () => {
  const key = randomUUID();
  await assert.rejects(
    database.update((transaction) => transaction.add(key, -1n, 0n)),
    ({ detail }) => detail.code === Error_Code.CONDITION_FAILED && Buffer.from(detail.key).toString() === key,
  );
});
