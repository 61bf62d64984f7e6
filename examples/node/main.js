// Books a shipment and charges its customer in one transaction.
//
//   npm ci && npm run generate && node main.js HOST:PORT...

import { randomUUID } from "node:crypto";
import { Database } from "./plimsoll.js";

const endpoints = process.argv.slice(2);
if (endpoints.length === 0) {
  console.error("usage: node main.js HOST:PORT...");
  process.exit(2);
}
const database = new Database(endpoints.map((endpoint) => `http://${endpoint}`));
const key = `shipment/{${randomUUID()}}`;

await database.update(async (transaction) => {
  if ((await transaction.get(key)) !== undefined) throw new Error(`${key} is already booked`);
  transaction.put(key, JSON.stringify({ customer: "acme", status: "booked" }));
  transaction.add("account/{acme}", -1200n);
  transaction.add("account/{revenue}", 1200n);
});
console.log(key, await database.update((transaction) => transaction.get(key)));
