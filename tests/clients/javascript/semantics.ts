// The JavaScript side of test_semantics.py. The argument names a scenario.

import assert from "node:assert/strict";
import { createClient } from "@libsql/client";
import { authToken, requestFailover, url } from "./harness.js";

const client = createClient({ url, authToken });

async function queryValue(sql: string): Promise<unknown> {
  return (await client.execute(sql)).rows[0][0];
}

async function discardSetting(): Promise<void> {
  await assert.rejects(client.execute("PRAGMA foreign_keys = OFF"), {
    code: "STREAM_STATE_DISCARDED",
  });
  await client.execute("PRAGMA foreign_keys = ON");
  await client.migrate(["DELETE FROM parent"]);
}

async function bindUnpairedSurrogate(): Promise<void> {
  const text = "a😀".slice(0, 2);
  const sql = `SELECT hex(?), hex('${text}')`;
  const { rows } = await client.execute({ sql, args: [text] });
  assert.deepEqual(Array.from(rows[0]), ["61EFBFBD", "61EFBFBD"]);
}

/** Account 39000 is on a page that the store fails to deliver. */
async function failTransfer(): Promise<void> {
  const sumSql = "SELECT sum(balance) FROM accounts WHERE id < 3";
  const transaction = await client.transaction("write");
  await transaction.execute(sumSql);
  await requestFailover();
  const results = await Promise.allSettled([
    transaction.execute("UPDATE accounts SET balance = -10 WHERE id = 39000"),
    transaction.execute("UPDATE accounts SET balance = 10 WHERE id = 1"),
  ]);
  assert.equal(await queryValue(sumSql), 0);
  assert.deepEqual(
    results.map((result) => result.status === "rejected" && result.reason.code),
    ["SQLITE_IOERR", "TRANSACTION_ABORTED"],
  );
  await transaction.rollback();
}

async function insertContinuously(): Promise<void> {
  let [insertCount, isStopped] = [0, false];
  const writers = Array.from({ length: 8 }, async (): Promise<void> => {
    while (!isStopped) {
      await client.execute("INSERT INTO t VALUES (1)");
      insertCount += 1;
    }
  });
  await queryValue("SELECT 1");
  await requestFailover();
  isStopped = true;
  await Promise.all(writers);
  assert.equal(await queryValue("SELECT count(*) FROM t"), insertCount);
}

const scenarios: Record<string, () => Promise<void>> = {
  bindUnpairedSurrogate,
  discardSetting,
  failTransfer,
  insertContinuously,
};
await scenarios[process.argv[2]]();
client.close();
