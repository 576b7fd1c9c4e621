// Drives pagefill with @libsql/client, over HTTP or WebSocket according to the URL.

import assert from "node:assert/strict";
import { createClient } from "@libsql/client";
import { authToken, readOnlyToken, requestFailover, url } from "./harness.js";

const WRITER_COUNT = 8;
const client = createClient({ url, authToken });
const reader = createClient({ url, authToken: readOnlyToken });

await client.executeMultiple(`
  CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT UNIQUE, data BLOB);
  CREATE TABLE counter AS SELECT 0 AS value;
`);
const data = new Uint8Array([0, 255]);
const sql = "INSERT INTO notes (body, data) VALUES (:body, :data)";
await client.batch([{ sql, args: { body: "héllo", data } }], "write");
await assert.rejects(
  client.batch(["DELETE FROM notes", "INSERT INTO notes (id) VALUES (5), (5)"], "write"),
  { code: "SQLITE_CONSTRAINT" },
);
await assert.rejects(client.batch(["DELETE FROM notes"], "read"), {
  code: "SQLITE_READONLY",
});
await assert.rejects(reader.execute("DELETE FROM notes"), {
  code: "SQLITE_READONLY",
});
if (url.startsWith("http")) {
  const misconfigured = createClient({ url: url.slice(0, -1), authToken });
  await assert.rejects(misconfigured.execute("SELECT 1"), /must end with a slash/);
}
const interrupted = await client.transaction("read");
await interrupted.execute("SELECT * FROM notes");

// Increments are in flight when the owner dies. Each must succeed and be applied exactly once.
const increments: number[] = [];
let isOwnerAlive = true;
async function incrementCounter(): Promise<void> {
  const result = await client.execute("UPDATE counter SET value = value + 1 RETURNING value");
  increments.push(Number(result.rows[0].value));
}
await incrementCounter();
const writers = Array.from({ length: WRITER_COUNT }, async (): Promise<void> => {
  while (isOwnerAlive) await incrementCounter();
  await incrementCounter();
});
await incrementCounter();
await requestFailover();
isOwnerAlive = false;
await Promise.all(writers);

assert.deepEqual(
  increments.sort((a, b) => a - b),
  increments.map((_, index) => index + 1),
);
await assert.rejects(interrupted.execute("SELECT * FROM notes"), {
  code: "STREAM_EXPIRED",
});
const [notes, counter] = await reader.batch(
  ["SELECT body, data FROM notes", "SELECT value FROM counter"],
  "read",
);
assert.deepEqual(notes.rows, [{ body: "héllo", data: data.buffer }]);
assert.equal(counter.rows[0].value, increments.length);

const transaction = await client.transaction("write");
const inserted = await transaction.execute({
  sql,
  args: { body: "new", data },
});
await transaction.commit();
assert.equal(inserted.lastInsertRowid, 2n);
assert.equal((await reader.execute("SELECT * FROM notes")).rows.length, 2);
client.close();
reader.close();
