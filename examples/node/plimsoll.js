// A small Plimsoll client on the generated gRPC stubs. It shows the rules that a
// client in any language must follow:
//
// 1. Every attempt gets a new transaction ID from Begin.
// 2. A repeatable Commit is sent again until its answer is final.
// 3. A new attempt starts only after the answer "aborted".
// 4. If no outcome can be determined, the caller is told so.

import { setTimeout as sleep } from "node:timers/promises";
import { ConnectError, createClient } from "@connectrpc/connect";
import { createGrpcTransport } from "@connectrpc/connect-node";
import { Error_Code, ErrorSchema, KeyValue, Mutation_Kind } from "./generated/api/plimsollv1/kv_pb.js";

const CALL_TIMEOUT_MS = 2_000;
const RETRYABLE_CODES = new Set([
  Error_Code.CONFLICT,
  Error_Code.THROTTLED,
  Error_Code.SNAPSHOT_EXPIRED,
  Error_Code.UNAVAILABLE,
  Error_Code.WRONG_SITE,
]);

/** A call failed. `detail` is the server's Error message, absent if no reply arrived. */
export class CallError extends Error {
  constructor(cause) {
    super(cause.message, { cause });
    [this.detail] = ConnectError.from(cause).findDetails(ErrorSchema);
  }

  get isRetryable() {
    return this.detail === undefined || RETRYABLE_CODES.has(this.detail.code);
  }

  get isAccessDenied() {
    return [Error_Code.UNAUTHENTICATED, Error_Code.PERMISSION_DENIED].includes(this.detail?.code);
  }
}

/** The transaction may or may not have committed. Repeating it could apply it twice. */
export class OutcomeUnknownError extends Error {
  constructor(transactionId, cause) {
    const id = Buffer.from(transactionId).toString("hex");
    super(`the outcome of transaction ${id} is unknown`, { cause });
    this.transactionId = id;
  }
}

/** One attempt. Writes are buffered until the commit, and reads do not observe them. */
class Transaction {
  readKeys = [];
  mutations = [];

  constructor(database, readPoint) {
    this.database = database;
    this.readPoint = readPoint;
  }

  /** Returns the value as a string, or undefined if the key is absent. */
  async get(key) {
    const keys = [Buffer.from(key)];
    const { values } = await this.database.call("get", { keys, readPoint: this.readPoint });
    this.readKeys.push(...keys);
    return values[0].found ? Buffer.from(values[0].value).toString() : undefined;
  }

  put(key, value) {
    this.mutations.push({ kind: Mutation_Kind.PUT, key: Buffer.from(key), value: Buffer.from(value) });
  }

  /** `amount` and `minimum` are BigInts. */
  add(key, amount, minimum) {
    this.mutations.push({ kind: Mutation_Kind.ADD, key: Buffer.from(key), amount, minimum });
  }
}

export class Database {
  #nodeIndex = 0;

  /** `urls` lists nodes as http://host:port. `transportOptions` go to createGrpcTransport. */
  constructor(urls, { timeoutMs = 30_000, ...transportOptions } = {}) {
    this.timeoutMs = timeoutMs;
    this.stubs = urls.map((baseUrl) => createClient(KeyValue, createGrpcTransport({ baseUrl, ...transportOptions })));
  }

  /** Calls the current node. After a failure, the next call goes to another node. */
  async call(method, request) {
    const nodeIndex = this.#nodeIndex;
    try {
      return await this.stubs[nodeIndex][method](request, { timeoutMs: CALL_TIMEOUT_MS });
    } catch (error) {
      this.#nodeIndex = (nodeIndex + 1) % this.stubs.length;
      throw new CallError(error);
    }
  }

  /** Runs `body` in a transaction, again after a conflict or a node failure, and returns its result. */
  async update(body) {
    const deadline = performance.now() + this.timeoutMs;
    let priority;
    for (let attempt = 0; ; attempt++) {
      try {
        const { readPoint, transactionId } = await this.call("begin", {});
        priority ??= readPoint.timestamp;
        const transaction = new Transaction(this, readPoint);
        const result = await body(transaction);
        const { readKeys, mutations } = transaction;
        if (mutations.length > 0) {
          await this.#commit({ transactionId, readPoint, readKeys, mutations, priority, repeatable: true }, deadline);
        }
        return result;
      } catch (error) {
        if (!(error instanceof CallError && error.isRetryable) || performance.now() > deadline) throw error;
      }
      await waitForRetry(attempt);
    }
  }

  /** Throws a CallError only if the transaction has not committed and never will. */
  async #commit(request, deadline) {
    for (let attempt = 0; ; attempt++) {
      try {
        return await this.call("commit", request);
      } catch (error) {
        if (error.detail?.aborted || (attempt === 0 && error.isAccessDenied)) throw error;
        if (error.detail?.permanent || performance.now() > deadline) throw new OutcomeUnknownError(request.transactionId, error);
      }
      await waitForRetry(attempt);
    }
  }
}

function waitForRetry(attempt) {
  return sleep(Math.random() * Math.min(4 * 2 ** attempt, 200));
}
