// MikroORM with its default settings.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { after, test } from "node:test";
import {
  Collection,
  EntitySchema,
  MikroORM,
  UniqueConstraintViolationException,
} from "@mikro-orm/libsql";
import { PagefillDriver } from "pagefill-knex/mikro-orm";
import { authToken, url } from "./harness.js";
import { injectFault } from "./knex-support.js";

interface Author {
  id: number;
  name: string;
  balance: bigint;
  isActive: boolean;
  createdAt: Date;
  photo: Buffer;
  books: Collection<Book>;
}
interface Book {
  id: number;
  title: string;
  author: Author;
}

const AuthorSchema = new EntitySchema<Author>({
  name: "Author",
  properties: {
    id: { type: "number", primary: true },
    name: { type: "string", unique: true },
    balance: { type: "bigint" },
    isActive: { type: "boolean" },
    createdAt: { type: "Date" },
    photo: { type: "blob" },
    books: { kind: "1:m", entity: "Book", mappedBy: "author" },
  },
});
const BookSchema = new EntitySchema<Book>({
  name: "Book",
  properties: {
    id: { type: "number", primary: true },
    title: { type: "string" },
    author: { kind: "m:1", entity: "Author", deleteRule: "cascade" },
  },
});
const VALUES = {
  balance: 2n ** 62n + 1n,
  isActive: true,
  createdAt: new Date(1_700_000_000_123),
  photo: Buffer.from([0, 255]),
};

const orm = await MikroORM.init({
  driver: PagefillDriver,
  dbName: url,
  password: authToken,
  entities: [AuthorSchema, BookSchema],
});
after(() => orm.close());

async function createAuthors(): Promise<void> {
  await orm.schema.refreshDatabase();
  const manager = orm.em.fork();
  for (const name of ["a", "b?"]) {
    const author = manager.create(AuthorSchema, { name, ...VALUES });
    manager.create(BookSchema, { title: `by ${name}`, author });
  }
  await manager.flush();
}

async function readBooks(): Promise<string[]> {
  const books = await orm.em
    .fork()
    .findAll(BookSchema, { populate: ["author"], orderBy: { id: "asc" } });
  return books.map((book) => `${book.author.name}: ${book.title}`);
}

/** Updates an author, and deletes the other's book. */
async function flushChanges(name: string): Promise<void> {
  const manager = orm.em.fork();
  const [first, second] = await manager.findAll(BookSchema, {
    populate: ["author"],
    orderBy: { id: "asc" },
  });
  first.title = "changed";
  first.author.name = name;
  await manager.remove(second).flush();
}

test("values and generated keys are read back", async () => {
  await createAuthors();
  const { balance, isActive, createdAt, photo, id } = await orm.em
    .fork()
    .findOneOrFail(AuthorSchema, { name: "b?" });
  assert.deepEqual({ id, balance, isActive, createdAt, photo }, { id: 2, ...VALUES });
  assert.equal(await orm.schema.getUpdateSchemaSQL({ wrap: false }), "");
  assert.equal(existsSync("http:"), false);
});

test("flush() updates and deletes, or changes nothing", async () => {
  await createAuthors();
  await assert.rejects(flushChanges("b?"), UniqueConstraintViolationException);
  for (const text of ["delete from", "COMMIT"]) {
    injectFault(text, "refusal");
    await assert.rejects(flushChanges("c"), { code: "OVERLOADED" });
  }
  assert.deepEqual(await readBooks(), ["a: by a", "b?: by b?"]);
  await flushChanges("c");
  assert.deepEqual(await readBooks(), ["c: changed"]);
});

test("transactional() counts its rows, and nests", async () => {
  await createAuthors();
  await orm.em.fork().transactional(async (outer) => {
    assert.equal(await outer.nativeUpdate(BookSchema, {}, { title: "new" }), 2);
    const nested = outer.transactional(async (inner) => {
      assert.equal(await inner.nativeDelete(BookSchema, {}), 2);
      throw new RangeError("expected failure");
    });
    await assert.rejects(nested, RangeError);
    assert.equal(await outer.nativeDelete(AuthorSchema, { name: "a" }), 1);
  });
  assert.deepEqual(await readBooks(), ["b?: new"]);
});

test("a schema update keeps child rows", async () => {
  await createAuthors();
  const knex = orm.em.getKnex();
  await knex.schema.alterTable("author", (table) => table.setNullable("name"));
  await knex.raw("alter table author add column obsolete text");
  await orm.schema.updateSchema();
  assert.equal(await orm.schema.getUpdateSchemaSQL({ wrap: false }), "");
  assert.deepEqual(await readBooks(), ["a: by a", "b?: by b?"]);
});
