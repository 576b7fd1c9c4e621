// The program of test_transfers.py on Knex, or with the argument `mikro-orm` on MikroORM.

import { createInterface } from "node:readline";
import { EntitySchema, MikroORM, raw } from "@mikro-orm/libsql";
import { PagefillDriver } from "pagefill-knex/mikro-orm";
import { authToken, url } from "./harness.js";
import { openTenant } from "./knex-support.js";

interface Program {
  runTransfer(id: number, source: number, target: number, amount: number): Promise<void>;
  readRows(sql: string): PromiseLike<{ value: string }[]>;
  close(): Promise<void>;
}

const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const DISCARD = new Error("rolls a savepoint back");

async function reportProgress(line: string): Promise<void> {
  console.log(line);
  await lines.next();
}

function ignoreDiscard(error: unknown): void {
  if (error !== DISCARD) throw error;
}

function createKnexProgram(): Program {
  const database = openTenant();
  return {
    runTransfer: (id, source, target, amount) =>
      database.transaction(async (transaction) => {
        const { balance } = await transaction("account").first().where({ id: source });
        const [sequence] = await transaction("transfer").insert({ transfer_id: id });
        await transaction("account")
          .where({ id: source })
          .update({ balance: balance - amount });
        await reportProgress(`debited ${balance} ${sequence}`);
        await transaction
          .transaction(async (savepoint) => {
            await savepoint("account").where({ id: target }).increment("balance");
            throw DISCARD;
          })
          .catch(ignoreDiscard);
        const rowCount = await transaction("account")
          .where({ id: target })
          .increment("balance", amount);
        await reportProgress(`credited ${rowCount}`);
      }),
    readRows: (sql) => database.raw(sql),
    close: () => database.destroy(),
  };
}

async function createMikroOrmProgram(): Promise<Program> {
  const Account = new EntitySchema<{ id: number; balance: number }>({
    name: "Account",
    properties: { id: { type: "number", primary: true }, balance: { type: "number" } },
  });
  const Transfer = new EntitySchema<{ id: number; transferId: number }>({
    name: "Transfer",
    properties: { id: { type: "number", primary: true }, transferId: { type: "number" } },
  });
  const entities = [Account, Transfer];
  const orm = await MikroORM.init({
    driver: PagefillDriver,
    dbName: url,
    password: authToken,
    entities,
  });
  return {
    runTransfer: (id, source, target, amount) =>
      orm.em.fork().transactional(async (manager) => {
        const account = await manager.findOneOrFail(Account, source);
        const { balance } = account;
        const transfer = manager.create(Transfer, { transferId: id });
        account.balance -= amount;
        await manager.flush();
        await reportProgress(`debited ${balance} ${transfer.id}`);
        await manager
          .transactional(async (savepoint) => {
            await savepoint.nativeUpdate(Account, target, { balance: raw("balance + 1") });
            throw DISCARD;
          })
          .catch(ignoreDiscard);
        const rowCount = await manager.nativeUpdate(Account, target, {
          balance: raw("balance + ?", [amount]),
        });
        await reportProgress(`credited ${rowCount}`);
      }),
    readRows: (sql) => orm.em.fork().execute<{ value: string }[]>(sql),
    close: () => orm.close(),
  };
}

const program =
  process.argv[2] === "mikro-orm" ? await createMikroOrmProgram() : createKnexProgram();
for await (const line of lines) {
  const [command, ...words] = line.split(" ");
  try {
    if (command === "read") {
      console.log(`value ${(await program.readRows(words.join(" ")))[0].value}`);
    } else {
      const [id, source, target, amount] = words.map(Number);
      await program.runTransfer(id, source, target, amount);
      console.log("committed");
    }
  } catch (error) {
    const { code } = error as { code?: string };
    if (!code) throw error;
    console.log(`error ${code}`);
  }
}
await program.close();
