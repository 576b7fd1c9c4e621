// The traffic of run_server_loss.py, which checks the history that this program records.
// Usage: traffic.ts HISTORY_FILE ROW_COUNT SERVER_URL...

import { randomBytes, randomInt, randomUUID } from "node:crypto";
import { appendFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { type Client, createClient } from "@libsql/client";
import { authToken, requestFailover } from "./harness.js";

const WORKER_COUNT = 8;
const FAULT_COUNT = 3;
const WRITES_BETWEEN_FAULTS = 100;
const [historyFile, rowCount, ...urls] = process.argv.slice(2);

let writeCount = 0;
/** The highest sequence number in any response so far. */
let maxSequence = 0;
let isStopped = false;

function recordEvent(event: object): void {
  appendFileSync(historyFile, JSON.stringify(event) + "\n");
}

/** Half of the operations conflict on a few rows; the others reach pages that are missing. */
function chooseRowId(): number {
  return 1 + randomInt(randomInt(2) ? 16 : Number(rowCount));
}

function createText(maxBytes: number): string {
  return randomBytes(randomInt(1, maxBytes / 2)).toString("hex");
}

/** The statements do not commute, so a lost, repeated or reordered write changes the rows. */
async function writeRows(client: Client): Promise<void> {
  const writeId = randomUUID();
  const statements = [
    `INSERT INTO writes (write_id) VALUES ('${writeId}')`,
    `UPDATE items SET score = (score * 31 + ${randomInt(1000)}) % 1000003,
       body = '${createText(9000)}' WHERE id = ${chooseRowId()}`,
    randomInt(2)
      ? `INSERT INTO items (score, body) VALUES (0, '${createText(9000)}')`
      : `DELETE FROM items WHERE id = ${randomInt(17, Number(rowCount))}`,
  ];
  recordEvent({ type: "sent", writeId, statements });
  const [result] = await client.batch(statements, "write");
  const sequence = Number(result.lastInsertRowid);
  recordEvent({ type: "acknowledged", writeId, sequence });
  maxSequence = Math.max(maxSequence, sequence);
  writeCount += 1;
}

async function readRow(client: Client): Promise<void> {
  const minSequence = maxSequence;
  const sql = `SELECT (SELECT coalesce(max(sequence), 0) FROM writes),
    (SELECT score || ' ' || body FROM items WHERE id = ${chooseRowId()})`;
  const row = Array.from((await client.execute(sql)).rows[0]);
  recordEvent({ type: "read", sql, minSequence, row });
  maxSequence = Math.max(maxSequence, Number(row[0]));
}

/** Moves to the next server after an error, as a load balancer would. */
async function runWorker(serverIndex: number): Promise<void> {
  for (; !isStopped; serverIndex += 1) {
    const url = urls[serverIndex % urls.length];
    const client = createClient({ url, authToken });
    try {
      while (!isStopped) {
        await writeRows(client);
        await readRow(client);
      }
    } catch (error) {
      const { code } = error as { code?: string };
      recordEvent({ type: "error", code: code ?? String(error) });
      await setTimeout(20);
    }
    client.close();
  }
}

async function waitForWrites(): Promise<void> {
  const expectedCount = writeCount + WRITES_BETWEEN_FAULTS;
  while (writeCount < expectedCount) await setTimeout(10);
}

const workers = Array.from({ length: WORKER_COUNT }, (_, index) => runWorker(index));
for (let index = 0; index < FAULT_COUNT; index += 1) {
  await waitForWrites();
  await requestFailover();
}
await waitForWrites();
isStopped = true;
await Promise.all(workers);
