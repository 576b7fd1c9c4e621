// Drives pagefill with Drizzle: one generated migration before the failover and one after it.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { drizzle } from "drizzle-orm/libsql";
import { migrate } from "drizzle-orm/libsql/migrator";
import { authToken, requestFailover, url } from "./harness.js";
import * as schema from "./schema-2.js";

const { posts, users } = schema;
const database = drizzle({ connection: { url, authToken }, schema });
// drizzle-kit accepts only a relative output directory.
const migrationsFolder = mkdtempSync("node_modules/.migrations-");
process.on("exit", () => rmSync(migrationsFolder, { recursive: true }));

function runDrizzleKit(command: string, schemaPath: string, options: string[]): string {
  return execFileSync(
    "node_modules/.bin/drizzle-kit",
    [command, "--dialect=turso", `--schema=${schemaPath}`, ...options],
    { encoding: "utf8" },
  );
}

async function migrateTo(schemaPath: string): Promise<void> {
  runDrizzleKit("generate", schemaPath, [`--out=${migrationsFolder}`]);
  await migrate(database, { migrationsFolder });
}

await migrateTo("schema-1.ts");
await database.transaction(async (transaction): Promise<void> => {
  const [user] = await transaction.insert(users).values({ name: "first" }).returning();
  await transaction.insert(posts).values({ userId: user.id, title: "kept" });
  const savepoint = transaction.transaction(async (nested): Promise<void> => {
    await nested.delete(posts);
    nested.rollback();
  });
  await assert.rejects(savepoint, /Rollback/);
});

await requestFailover();

await migrateTo("schema-2.ts");
assert.deepEqual(await database.query.users.findMany({ with: { posts: true } }), [
  { id: 1, name: "first", posts: [{ id: 1, userId: 1, title: "kept" }] },
]);
await assert.rejects(database.insert(users).values({ name: "" }), (error: Error) =>
  /name_not_empty/.test(String(error.cause)),
);
const [, remainingPosts] = await database.batch([
  database.delete(users),
  database.select().from(posts),
]);
assert.deepEqual(remainingPosts, []);
database.$client.close();
