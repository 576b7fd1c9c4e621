# ALTER COLUMN, Django and the dump

## `ALTER TABLE ... ALTER COLUMN ... TO`
drizzle-kit sends this libSQL extension for any change of a type, default or nullability. The old test
used a change that Drizzle makes by rebuilding the table, so it never met the statement.

| Option | Outcome |
|---|---|
| Link libSQL | Rejected: a fork of an older SQLite under every tenant, for one statement |
| Replace the text in `sqlite_schema`, as libSQL does | Rejected by SQLite's file format. It takes constant time, but an index keeps the order of the old affinity, `NOT NULL` is believed of rows that are null, and a row that predates `ADD COLUMN` takes its value from the *current* default |
| Create a new table, copy, drop, rename | Rejected: Drizzle qualifies a `CHECK` with the table's name, which fails under another, and renaming rewrites what refers to the table |
| **Move the rows to a temporary table, drop, create, move them back** | Chosen |

The price is two copies of the table in one transaction, so one over 2 GiB cannot be altered. A
text-only path for the changes that are provably safe would lift that, and was not built.

The copy uses `INSERT OR ABORT`, since a definition with `ON CONFLICT IGNORE` would drop rows. It keeps
rowids, which external-content FTS tables refer to, and the `AUTOINCREMENT` high-water mark. drizzle-kit
leaves `PRIMARY KEY` out of the new definition, so key clauses carry over.

## `django-libsql-backend`
Serving `v1/execute` was the small part. Its source showed three ways to a silent wrong answer:

| The driver | The server |
|---|---|
| Writes floats as `real` and blobs in `value`, and reads a blob without `value` as NULL | Accepts both spellings, and returns both fields on `v1` |
| Sends `BEGIN`, its writes and `COMMIT` without conditions, and ignores `step_errors` | Chains such a batch, and answers 400 if a step fails. This departs from the specification, which would commit the other steps |
| Rebuilds tables one request at a time, with foreign keys on | `DROP TABLE` leaves children alone ([why](errors-and-clients.md)) |

It also commits in the middle of `atomic()`, which no server can mend. The manual says so.

## The dump
Building it from queries at the HTTP edge was rejected: JSON has no infinity and no invalid UTF-8, and
SQL's `quote()` stops at a NUL. Streaming from a live transaction would let a slow client pin a snapshot.
So the owner writes the text into a cursor's spool, with its limit of 1 GiB, and a client gets the whole
dump or an error. A 105 MB dump of a tenant that was only in the bucket took 4.6 s (debug build, busy
machine).
