// After any failed request, a Knex instance reports the truth and keeps working.

import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { afterEach, beforeEach, test } from "node:test";
import type { Knex } from "knex";
import { authToken, url } from "./harness.js";
import { type Fault, injectFault, openEmptyTenant, openTenant } from "./knex-support.js";

/** For each fault: the code of a request that fails, and whether a write runs, which hides the fault. */
const FAULTS: [Fault, string, boolean][] = [
  ["lost request", "UNAVAILABLE", false],
  ["lost response", "UNAVAILABLE", true],
  ["proxy error", "UNAVAILABLE", true],
  ["JSON proxy error", "UNAVAILABLE", true],
  ["refusal", "OVERLOADED", false],
  ["no listener", "UNAVAILABLE", false],
];
let database: Knex;

beforeEach(async () => {
  database = await openEmptyTenant();
  await database.raw(
    "create table t (name primary key, parent references t deferrable initially deferred)",
  );
});
afterEach(() => database.destroy());

async function insertRow(target: Knex, name: string): Promise<void> {
  await target("t").insert({ name });
}

/** Writes in and outside a transaction, and then reads through another instance. */
async function assertStoredNames(...expectedNames: string[]): Promise<void> {
  await insertRow(database, "later");
  await database.transaction((transaction) => insertRow(transaction, "last"));
  const reader = openTenant();
  const names = await reader("t")
    .orderBy("rowid")
    .pluck("name")
    .finally(() => reader.destroy());
  assert.deepEqual(names, [...expectedNames, "later", "last"]);
}

for (const [fault, otherCode, isApplied] of FAULTS) {
  const assertOutcome = (write: PromiseLike<unknown>): PromiseLike<unknown> =>
    isApplied ? write : assert.rejects(async () => write, { code: otherCode });

  test(`${fault} outside a transaction`, async () => {
    injectFault("select", fault);
    await assert.rejects(database("t"), { code: otherCode });
    injectFault("alone", fault);
    await assertOutcome(insertRow(database, "alone"));
    await assertStoredNames(...(isApplied ? ["alone"] : []));
  });

  test(`${fault} at COMMIT`, async () => {
    injectFault("COMMIT", fault);
    await assertOutcome(database.transaction((trx) => insertRow(trx, "a")));
    const transaction = await database.transaction();
    await insertRow(transaction, "b");
    injectFault("COMMIT", fault);
    await assertOutcome(transaction.commit());
    await assertStoredNames(...(isApplied ? ["a", "b"] : []));
  });

  for (const text of ["BEGIN", "second", "SAVEPOINT", "RELEASE"]) {
    test(`${fault} that is caught at ${text} commits no part`, async () => {
      injectFault(text, fault);
      async function ignoreErrors(transaction: Knex.Transaction): Promise<void> {
        await insertRow(transaction, "first").catch(() => {});
        await transaction.transaction((inner) => insertRow(inner, "second")).catch(() => {});
        await insertRow(transaction, "third").catch(() => {});
      }
      await assert.rejects(database.transaction(ignoreErrors), { code: otherCode });
      await assertStoredNames();
    });
  }

  test(`${fault} at ROLLBACK keeps the program's error`, async () => {
    injectFault("ROLLBACK", fault);
    async function insertAndFail(transaction: Knex): Promise<void> {
      await insertRow(transaction, "a");
      throw new RangeError("expected failure");
    }
    await assert.rejects(database.transaction(insertAndFail), RangeError);
    await assertStoredNames();
  });
}

test("ROLLBACK TO in a lost transaction keeps the program's error", async () => {
  for (const text of ["nested", "ROLLBACK TO"]) {
    const outer = await database.transaction();
    injectFault(text, "refusal");
    async function insertAndFail(inner: Knex): Promise<void> {
      await insertRow(inner, "nested").catch(() => {});
      throw new RangeError("expected failure");
    }
    await assert.rejects(outer.transaction(insertAndFail), RangeError);
    await assert.rejects(outer.commit(), { code: "OVERLOADED" });
  }
  await assertStoredNames();
});

test("a savepoint that fails to begin or end reports its own error", async () => {
  for (const text of ["SAVEPOINT", "RELEASE"]) {
    const outer = await database.transaction();
    injectFault(text, "refusal");
    await assert.rejects(async () => (await outer.transaction()).commit(), { code: "OVERLOADED" });
    await assert.rejects(outer.commit(), { code: "OVERLOADED" });
  }
  const outer = await database.transaction();
  injectFault("SAVEPOINT", "refusal");
  await assert.rejects(outer.transaction(), { code: "OVERLOADED" });
  await outer.rollback();
  await assertStoredNames();
});

test("a COMMIT that violates a deferred key ends its transaction", async () => {
  const insertOrphan = (target: Knex): PromiseLike<unknown> =>
    target("t").insert({ name: "a", parent: "missing" });
  await assert.rejects(
    database.transaction(async (trx) => insertOrphan(trx)),
    /FOREIGN KEY/,
  );
  await database.raw("begin");
  await insertOrphan(database);
  await assert.rejects(database.raw("commit"), /FOREIGN KEY/);
  await assert.rejects(insertRow(database, "refused"), { code: "TRANSACTION_ABORTED" });
  await database.raw("rollback");
  await assertStoredNames();
});

test("statements fail after SQLite has rolled their transaction back", async () => {
  async function continueAfterRollback(transaction: Knex): Promise<void> {
    await insertRow(transaction, "a");
    await assert.rejects(
      transaction.raw("insert or rollback into t (name) values ('a')"),
      /UNIQUE/,
    );
    await assert.rejects(insertRow(transaction, "b"), { code: "TRANSACTION_ABORTED" });
  }
  await assert.rejects(database.transaction(continueAfterRollback), {
    code: "TRANSACTION_ABORTED",
  });
  await assertStoredNames();
});

test("a failed request of a rebuild leaves foreign keys on", async () => {
  for (const text of ["foreign_keys = OFF", "DROP TABLE", "COMMIT", "foreign_keys = ON"]) {
    injectFault(text, "lost request");
    await assert.rejects(database.schema.alterTable("t", (table) => table.setNullable("parent")));
    assert.deepEqual(await database.raw("pragma foreign_keys"), [{ foreign_keys: 1 }], text);
  }
  await assertStoredNames();
});

test("the pragmas of afterCreate outlast a failed request", async (context) => {
  type Connection = { run(sql: string, callback: () => void): void };
  const afterCreate = (connection: Connection, callback: () => void): void =>
    connection.run("pragma query_only = on", callback);
  const reader = openTenant({
    pool: { afterCreate },
    connection: { url: url.slice(0, -1), authToken },
  });
  context.after(() => reader.destroy());
  injectFault("select", "lost response");
  await assert.rejects(reader("t"), { code: "UNAVAILABLE" });
  await assert.rejects(insertRow(reader, "a"), { code: "SQLITE_READONLY" });
});

test("an unknown outcome is reported once no copy of the write can commit", async (context) => {
  const client = openTenant({ connection: { url, authToken, timeoutMs: 1000 } });
  context.after(() => client.destroy());
  const sendRequest = globalThis.fetch;
  const lateCopies: (() => Promise<Response>)[] = [];
  const mock = context.mock.method(globalThis, "fetch", async (input: URL, init: RequestInit) => {
    if (!init.body) return sendRequest(input, init);
    lateCopies.push(() => sendRequest(input, { ...init, signal: null }));
    return new Response("<html>Forbidden</html>", { status: 403 });
  });
  await assert.rejects(insertRow(client, "late"), { code: "OUTCOME_UNKNOWN" });
  mock.mock.restore();
  assert.equal((await lateCopies[0]!()).headers.get("pagefill-key-refused"), "undecided");
  await assertStoredNames();
});

test("a script's rollback keeps later statements from committing", async () => {
  await database.raw("begin");
  const connection = await database.client.acquireConnection();
  const script =
    "pragma recursive_triggers = on; insert or rollback into t (name) values ('a'), ('a')";
  await assert.rejects(connection.exec(script), /UNIQUE/);
  await database.client.releaseConnection(connection);
  await assert.rejects(insertRow(database, "refused"), { code: "TRANSACTION_ABORTED" });
  await assert.rejects(database.raw("commit"), { code: "TRANSACTION_ABORTED" });
  await database.raw("rollback");
  await assertStoredNames();
});

test("a write to a silent server or a closed port is not sent", async (context) => {
  const server = createServer((socket) => context.after(() => socket.destroy())).listen(
    0,
    "127.0.0.1",
  );
  await once(server, "listening");
  const silentUrl = `http://127.0.0.1:${(server.address() as AddressInfo).port}/t/acme/`;
  const client = openTenant({ connection: { url: silentUrl, timeoutMs: 200 } });
  context.after(() => client.destroy());
  await assert.rejects(insertRow(client, "a"), { code: "UNAVAILABLE" });
  server.close();
  const otherClient = openTenant({ connection: { url: process.argv[2] } });
  context.after(() => otherClient.destroy());
  await assert.rejects(insertRow(otherClient, "a"), { code: "UNAVAILABLE" });
});
