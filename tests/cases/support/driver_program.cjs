// The JavaScript form of driver_program.py. Usage: driver_program.cjs knex|libsql URL [TIMEOUT_SECONDS]

const { createInterface } = require("node:readline");
const { setTimeout: sleep } = require("node:timers/promises");

const [driver, url, timeoutSeconds = 60] = process.argv.slice(2);
const getTime = () => Number(process.hrtime.bigint()) / 1e9;

function openKnex() {
  const { PagefillClient } = require("../../../clients/knex");
  const connection = { url, timeoutMs: timeoutSeconds * 1000 };
  const database = require("knex")({ client: PagefillClient, connection, useNullAsDefault: true });
  const adapt = (target) => async (sql) => {
    const rows = await target.raw(sql);
    return Array.isArray(rows) ? rows.map(Object.values) : [];
  };
  return {
    execute: adapt(database),
    runTransaction: (_, body) => database.transaction((transaction) => body(adapt(transaction))),
    isDefinite: (error) => error.code !== "OUTCOME_UNKNOWN",
  };
}

function openLibsql() {
  const { createClient } = require("@libsql/client/web");
  let client = createClient({ url });
  const adapt = (getTarget) => async (sql) => (await getTarget().execute(sql)).rows.map((row) => Array.from(row));
  return {
    execute: adapt(() => client),
    async runTransaction(begin, body) {
      const transaction = await client.transaction(begin.endsWith("IMMEDIATE") ? "write" : "deferred");
      try {
        await body(adapt(() => transaction));
        await transaction.commit();
      } finally {
        transaction.close();
      }
    },
    isDefinite(error) {
      const isFromServer = /^(SQLITE_|STREAM_|TRANSACTION_|OVERLOADED|UNAVAILABLE|TIMEOUT)/.test(error.code);
      if (!isFromServer) {
        client.close();
        client = createClient({ url });
      }
      return isFromServer;
    },
  };
}

async function main() {
  const { execute, runTransaction, isDefinite } = driver === "knex" ? openKnex() : openLibsql();
  for await (const line of createInterface({ input: process.stdin })) {
    const [command, reply] = [JSON.parse(line), { results: [] }];
    const runStatements = async (execute) => {
      if (!command.begin) reply.commit_start = getTime();
      for (const sql of command.statements) {
        try {
          reply.results.push(await execute(sql));
        } catch (error) {
          if (!String(error.code).startsWith("SQLITE_CONSTRAINT")) throw error;
          reply.results.push("SQLITE_CONSTRAINT");
        }
        if (command.pause) await sleep(command.pause * 1000);
      }
      reply.commit_start ??= getTime();
    };
    try {
      await (command.begin ? runTransaction(command.begin, runStatements) : runStatements(execute));
    } catch (error) {
      const isUnknown = !isDefinite(error) && reply.commit_start;
      reply.error = isUnknown ? "OUTCOME_UNKNOWN" : String(error.code ?? "TRANSPORT");
      reply.message = String(error.message).slice(-300);
    }
    console.log(JSON.stringify(reply));
  }
  process.exit();
}

main();
