// A Drizzle transaction that is open while the tenant's owner is lost. It needs `pagefill proxy`.

import assert from "node:assert/strict";
import { sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { authToken, requestFailover, url } from "./harness.js";

const database = drizzle({ connection: { url, authToken } });
await database.run(sql`CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT)`);
await database.transaction(async (transaction): Promise<void> => {
  const insertNote = (body: string): Promise<unknown> =>
    transaction.values(sql`INSERT INTO notes (body) VALUES (${body}) RETURNING id`);
  await insertNote("before");
  await transaction.transaction(async (savepoint): Promise<void> => {
    await savepoint.run(sql`UPDATE notes SET body = upper(body)`);
    await requestFailover();
    await insertNote("after");
  });
});
assert.deepEqual(await database.all(sql`SELECT * FROM notes`), [
  { id: 1, body: "BEFORE" },
  { id: 2, body: "after" },
]);
database.$client.close();
