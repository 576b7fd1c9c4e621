// Changes columns with drizzle-kit. The argument is `push` or `migrate`.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createClient } from "@libsql/client";
import { authToken, url } from "./harness.js";

// drizzle-kit accepts only a relative output directory.
const out = mkdtempSync("node_modules/.migrations-");
process.on("exit", () => rmSync(out, { recursive: true }));

function applySchema(schema: string): string {
  const config = {
    dialect: "turso",
    schema,
    out,
    dbCredentials: { url, authToken },
  };
  writeFileSync(`${out}/config.json`, JSON.stringify(config));
  const commands = process.argv[2] === "push" ? ["push"] : ["generate", "migrate"];
  const runCommand = (command: string): string =>
    execFileSync("node_modules/.bin/drizzle-kit", [command, `--config=${out}/config.json`], {
      encoding: "utf8",
    });
  return commands.map(runCommand).join();
}

const client = createClient({ url, authToken });
applySchema("schema-1.ts");
await client.executeMultiple(`
  INSERT INTO users (name) VALUES ('first'), ('deleted');
  DELETE FROM users WHERE id = 2;
  INSERT INTO posts VALUES (1, 1, '42');
`);
const output = applySchema("schema-3.ts");
await client.executeMultiple(`
  INSERT INTO users DEFAULT VALUES;
  INSERT INTO posts VALUES (2, 3, NULL);
`);
const sql = "SELECT users.id, name, title FROM users JOIN posts ON userId = users.id";
assert.deepEqual(
  (await client.execute(sql)).rows,
  [
    { id: 1, name: "first", title: 42 },
    { id: 3, name: "anonymous", title: null },
  ],
  output,
);
await client.execute("DELETE FROM users");
assert.deepEqual((await client.execute("SELECT * FROM posts")).rows, []);
client.close();
