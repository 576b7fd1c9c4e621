// Runs each scenario with Knex on a tenant and on a local database, and compares what they return.

import assert from "node:assert/strict";
import { test } from "node:test";
import knex, { type Knex } from "knex";
import { openEmptyTenant } from "./knex-support.js";

type Recorder = (operation: PromiseLike<unknown>) => Promise<void>;
type Scenario = (database: Knex, record: Recorder) => Promise<void>;

async function recordResults(database: Knex, scenario: Scenario): Promise<unknown[]> {
  const results: unknown[] = [];
  try {
    await scenario(database, async (operation) => {
      try {
        results.push(await operation);
      } catch (error) {
        const { code, message } = error as { code?: string; message: string };
        results.push({ code, message });
      }
    });
  } finally {
    await database.destroy();
  }
  return results;
}

function openLocalDatabase(): Knex {
  const connection = { filename: ":memory:" };
  return knex({ client: "better-sqlite3", connection, useNullAsDefault: true });
}

function testParity(name: string, scenario: Scenario): void {
  test(name, async () => {
    const expected = await recordResults(openLocalDatabase(), scenario);
    assert.notEqual(expected.length, 0);
    assert.deepEqual(await recordResults(await openEmptyTenant(), scenario), expected);
  });
}

async function createFamily(database: Knex): Promise<void> {
  await database.schema.createTable("parent", (table) => {
    table.increments();
    table.string("name").unique();
    table.integer("age").checkPositive();
    table.string("note");
  });
  await database.schema.createTable("child", (table) => {
    table.increments();
    table.integer("parent_id").notNullable().references("parent.id").onDelete("CASCADE");
  });
  await database("parent").insert([{ name: "a" }, { name: "b" }]);
  await database("child").insert([{ parent_id: 1 }, { parent_id: 1 }, { parent_id: 2 }]);
}

testParity("writes return ids, counts and rows", async (database, record) => {
  await createFamily(database);
  await record(database("parent").insert({ name: "c" }));
  await record(database("parent").insert({ name: "c" }).onConflict().ignore());
  await record(database("parent").insert([{ name: "d" }, { name: "e" }], ["id", "name"]));
  await record(database("parent").insert({ name: "a", age: 3 }).onConflict("name").merge());
  await record(database("parent").where("id", ">", 2).update({ age: 7 }));
  await record(database("parent").where({ id: 2 }).update({ age: 8 }, "*"));
  await record(database("parent").where({ id: 99 }).update({ age: 9 }, "*"));
  await record(database("parent").increment("age", 2));
  await record(database("parent").where({ id: 1 }).delete());
  await record(database.raw("update parent set note = ?", ["x"]));
  await record(database.raw("delete from parent where name = 'e' returning id"));
  await record(database.batchInsert("child", Array(5).fill({ parent_id: 2 }), 2));
  await record(database("parent").orderBy("id").limit(2).offset(1));
  await record(database("parent").first().where({ id: 99 }));
  await record(database("child").pluck("id"));
  await record(database("child").count());
  await record(database("child").join("parent", "parent.id", "parent_id"));
  await record(database.raw("select 1 as length, 2 as `0`, 3 as a, 4 as a"));
  await record(database("parent").stream().toArray());
  await record(database("child").truncate());
});

testParity("values keep their types", async (database, record) => {
  await database.raw("create table t (id integer primary key, plain, whole integer, word text)");
  const numbers = [0, 1, -1.5, 0.1, 1e300, 5e-324, Number.MAX_SAFE_INTEGER, NaN];
  const bigIntegers = [2n ** 63n - 1n, -(2n ** 63n)];
  const others = [true, false, null, new Date(1_700_000_000_123), "", "héllo \0 😀", "'?\\"];
  const buffers = [Buffer.alloc(0), Buffer.from([0, 255]).subarray(1), Buffer.alloc(100_000, "ab")];
  for (const value of [...numbers, ...bigIntegers, ...others, ...buffers]) {
    await database("t").insert({
      plain: value,
      whole: value,
      word: typeof value === "number" && value % 1 ? null : value,
    });
  }
  const rows = database("t").select("*", database.raw("typeof(plain)"));
  await record(rows.options({ safeIntegers: true }));
  await record(database("t").where("id", "<", 8).select("plain", "whole"));
  await record(
    database("t")
      .insert({ id: 2n ** 62n + 1n })
      .options({ safeIntegers: true }),
  );
});

testParity("errors have extended codes", async (database, record) => {
  await createFamily(database);
  async function recordErrors(target: Knex): Promise<void> {
    await record(target("parent").insert({ name: "a" }));
    await record(target("parent").insert({ id: 1 }));
    await record(target("parent").insert({ age: -1 }));
    await record(target("child").insert({ parent_id: null }));
    await record(target("child").insert({ parent_id: 99 }));
    await record(target("missing"));
    await record(target.raw("selec 1"));
  }
  await recordErrors(database);
  await database.transaction(recordErrors);
});

testParity("transactions and savepoints are atomic", async (database, record) => {
  await createFamily(database);
  async function insertAndFail(transaction: Knex, name: string): Promise<void> {
    await transaction("parent").insert({ name });
    await transaction("parent").where({ id: 2 }).delete();
    throw new Error("expected failure");
  }
  await record(database.transaction((transaction) => insertAndFail(transaction, "outer")));
  await record(database.transaction(async () => "empty"));
  await database.transaction(async (outer) => {
    await record(outer.transaction((inner) => insertAndFail(inner, "inner")));
    await record(outer.transaction((inner) => inner("parent").insert({ name: "kept" })));
    await record(Promise.all([1, 2, 3].map((age) => outer("parent").insert({ age }))));
    await record(outer.raw("select last_insert_rowid(), changes()"));
    await record(outer.raw("begin"));
  });
  for (const methodName of ["commit", "rollback"] as const) {
    const transaction = await database.transaction();
    await transaction("parent").insert({ name: methodName });
    await transaction[methodName]();
    await record(transaction("parent"));
    await database.raw("/* raw */ BEGIN IMMEDIATE TRANSACTION;");
    await database("parent").insert({ name: `raw ${methodName}` });
    await database.raw(`-- raw\n${methodName} ;`);
    await record(database.raw(methodName));
  }
  await record(database("parent"));
  await record(database("child"));
});

testParity("table rebuilds keep child rows", async (database, record) => {
  await createFamily(database);
  const changes: ((table: Knex.AlterTableBuilder) => unknown)[] = [
    (table) => table.dropColumn("note"),
    (table) => table.text("name").notNullable().defaultTo("x").alter(),
    (table) => table.setNullable("name"),
    (table) => table.renameColumn("name", "title"),
    (table) => table.integer("friend_id").references("parent.id"),
    (table) => table.dropForeign("friend_id"),
    (table) => table.index("age"),
  ];
  for (const change of changes) {
    await database.schema.alterTable("parent", change);
    await record(database("parent").columnInfo());
    await record(database("child"));
    await record(database.raw("pragma foreign_keys"));
  }
  await record(database.schema.hasTable("parent"));
  await record(database.schema.hasColumn("parent", "note"));
  await database("parent").where({ id: 1 }).delete();
  await record(database("child"));
});

testParity("pragmas apply to later statements", async (database, record) => {
  await createFamily(database);
  for (const value of ["off", "on"]) {
    await database.raw(`pragma main."foreign_keys" = ${value}`);
    await database.raw(`PRAGMA case_sensitive_like(${value})`);
    await record(database.raw("select 'a' like 'A'"));
    await record(database("child").insert({ parent_id: 98 }));
    await record(database.transaction((trx) => trx("child").insert({ parent_id: 99 })));
  }
  await database.transaction(async (transaction) => {
    await transaction.raw("pragma foreign_keys = off");
    await transaction.raw("pragma recursive_triggers = on");
  });
  await record(database.raw("select * from pragma_foreign_keys, pragma_recursive_triggers"));
  await database.raw("pragma query_only = on");
  await record(
    database("child")
      .delete()
      .catch(({ code }) => code),
  );
});

function createMigrationConfig(migrations: Knex.Migration[]): Knex.MigratorConfig {
  const migrationSource: Knex.MigrationSource<number> = {
    getMigrations: async () => [...migrations.keys()],
    getMigrationName: String,
    getMigration: async (index) => migrations[index],
  };
  return { migrationSource };
}

const FAMILY_MIGRATION: Knex.Migration = {
  up: createFamily,
  down: (database) => database.schema.dropTable("child").dropTable("parent"),
};

testParity("migrations apply, fail and roll back", async (database, record) => {
  async function failMigration(transaction: Knex): Promise<void> {
    await transaction("child").delete();
    await transaction.schema.renameTable("missing", "other");
  }
  const config = createMigrationConfig([
    FAMILY_MIGRATION,
    { up: failMigration, down: failMigration },
  ]);
  await record(database.migrate.up(config));
  await record(database.migrate.latest(config));
  await record(database("child"));
  await record(database.migrate.rollback(config));
  await record(database.schema.hasTable("parent"));
  await record(database("knex_migrations_lock"));
});

async function runScript(database: Knex, sql: string): Promise<void> {
  const connection = await database.client.acquireConnection();
  try {
    await connection.exec(sql);
  } finally {
    await database.client.releaseConnection(connection);
  }
}

testParity("the pragmas of a script outlast it", async (database, record) => {
  await createFamily(database);
  for (const script of [
    "pragma foreign_keys = off; pragma case_sensitive_like = 1; select 1",
    "begin; pragma foreign_keys = on; pragma recursive_triggers = on; commit",
    "pragma foreign_keys = on; select missing; pragma case_sensitive_like = 0",
    "pragma foreign_keys = off",
    "pragma foreign_keys = on; pragma secure_delete = fast",
  ]) {
    await record(runScript(database, script));
    await record(database.raw("select 'a' like 'A' as is_match"));
    for (const name of ["foreign_keys", "recursive_triggers", "secure_delete"]) {
      await record(database.raw(`pragma ${name}`));
    }
  }
  await database.raw("begin");
  await record(
    runScript(
      database,
      "pragma case_sensitive_like = 0; insert or rollback into parent (id) values (1)",
    ),
  );
  // On a file, the transaction has ended.
  await database.raw("rollback").catch(() => {});
  await record(database.raw("select 'a' like 'A' as is_match"));
  await database.raw("pragma defer_foreign_keys = on");
  await runScript(database, "select 1; select 2");
  for (const id of [8, 9]) {
    await record(
      database.transaction(async (transaction) => {
        await transaction("child").insert({ parent_id: id });
        await transaction("parent").insert({ id });
      }),
    );
  }
});

// On a file, foreign keys stay on in a migration's transaction, and this deletes the child rows.
test("a rebuild inside a migration keeps child rows", async (context) => {
  const database = await openEmptyTenant();
  context.after(() => database.destroy());
  function dropNote(transaction: Knex): PromiseLike<void> {
    return transaction.schema.alterTable("parent", (table) => table.dropColumn("note"));
  }
  await database.migrate.latest(
    createMigrationConfig([FAMILY_MIGRATION, { up: dropNote, down: dropNote }]),
  );
  assert.deepEqual(await database("child").pluck("parent_id"), [1, 1, 2]);
});

test("what differs from a file is exact or an error", async (context) => {
  const database = await openEmptyTenant();
  context.after(() => database.destroy());
  await createFamily(database);
  const [row] = await database.raw("select 9007199254740993 as id, 1 as __proto__");
  assert.deepEqual(Object.entries(row), [
    ["id", 9007199254740993n],
    ["__proto__", 1],
  ]);
  for (const value of [Infinity, 2n ** 63n]) {
    await assert.rejects(database.raw("select ?", [value as number]), RangeError);
  }
  for (const sql of ["savepoint a", "create temp table scratch (value)"]) {
    await assert.rejects(database.raw(sql), { code: "STREAM_STATE_DISCARDED" });
  }
  for (const name of ["last_insert_rowid", "changes"]) {
    await assert.rejects(database.raw(`select ${name}()`), { code: "STREAM_STATE_DISCARDED" });
  }
  await assert.rejects(database.raw("select 1e999"), { code: "VALUE_NOT_REPRESENTABLE" });
  await database.raw("pragma foreign_keys = off");
  for (const sql of ["savepoint a", "create temp table parent (id)", "pragma auto_vacuum = 1"]) {
    await assert.rejects(database.raw(sql), { code: "STREAM_STATE_DISCARDED" });
  }
  for (const sql of ["create temp table parent (id); select 1", "pragma foreign_keys = 0; begin"]) {
    await assert.rejects(runScript(database, sql), { code: "STREAM_STATE_DISCARDED" });
  }
  await database.raw("begin");
  await runScript(database, "commit; pragma recursive_triggers = 1");
  await assert.rejects(database("parent").delete(), { code: "TRANSACTION_CLOSED" });
  await database.raw("rollback");
  assert.deepEqual(await database.raw("pragma recursive_triggers"), [{ recursive_triggers: 1 }]);
  await assert.rejects(database.raw("-- empty"), { code: "SQL_NO_STATEMENT" });
  await assert.rejects(database.raw("[".repeat(1_000_000)), { code: "SQLITE_ERROR" });
  for (const sql of ["pragma defer_foreign_keys", "pragma journal_mode = wal", "vacuum"]) {
    await database.raw(sql);
  }
  await assert.rejects(database.raw("pragma recursive_triggers = ("), /syntax error/);
  assert.deepEqual(await database("parent").pluck("id"), [1, 2]);
});
