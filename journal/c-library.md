# SQLite's C API on a tenant

## Problem
Ruby, PHP, Go and Java had no driver with failover. Their SQLite drivers are mature, and each needs 50 to 80 functions of the C API. They are linked with `BIND_NOW`, so one missing symbol stops the program.

## Options
| Question | Option | Verdict |
|---|---|---|
| Local files | Forward to the system's SQLite with `RTLD_NEXT` | It works only by `LD_PRELOAD`, which PHP defeats with `RTLD_DEEPBIND`, and SQLite's calls to itself would be intercepted |
| | **Contain SQLite, with a prefix on its symbols** | Chosen. The build finds the API's definitions in the preprocessed source and exports a jump for each, which also serves variadic functions. Of Debian's 283 `sqlite3_` symbols, only the two deprecated directory variables are missing |
| Remote handles | Types of our own | All 350 functions would have to tell the two kinds apart, and type conversion would be written again |
| | **Real handles of an empty database** | Chosen. A statement is `VALUES (NULL), (?), (:name)`, which holds the parameters, and a row is `SELECT ? AS name` in a second database. An authorizer denies every other use of the empty database |
| Names | Only URLs | ActiveRecord, Laravel, PDO and JDBC make the name an absolute path, or require that it exists |
| | Any small file that starts with a URL | A program that opens an uploaded database would then connect to a host of the uploader's choice |
| | **URLs, and files named `*.pagefill`** | Chosen. Without the library, SQLite refuses such a file, and creates no empty database |
| `SONAME` | `libsqlite3.so.0` | A program linked with `-lpagefill_sqlite3` would load the system's SQLite. The library has none |
| Functions | Refuse their definition | Go's driver defines five on each connection, and fails if it cannot |
| | Leave it to the server's "no such function" | A program's own `upper` would silently get the server's |
| | **Refuse statements that name one** | Chosen |

## Cached descriptions
`sqlite3_prepare` must report errors and columns, so it sends a `describe`, and each connection caches those. At first they were dropped only when a query's own columns differed. That was wrong, because SQLite reloads its schema at any statement (bug 335).

| Option | Verdict |
|---|---|
| The schema's version in each response's body | A replay compares bodies. It would fail between a server of `0059abb1` and a newer one, and after any other client's schema change. Servers of `0059abb1` would also need a second mechanism |
| `PRAGMA schema_version` as a step of each request | It works on every server, but the number repeats with another schema after a restore in place. It also opens a deferred transaction's snapshot early, and makes each write a pipeline of two statements |
| No cache | Two requests for each statement of PDO, which prepares every one |
| **Describe again only if the program reads what can be stale before the first step** | Chosen. That is a wildcard's columns, or any declared type. It needs nothing of the server, and is never staler than a file. Go's driver pays one request for each `SELECT *` |

## The whole API
Every function and option is honoured, changes no result, or fails a statement with its name; the library's README has the list. An authorizer needs the tables and columns behind each name. The server could return those, but not one of `0059abb1`, so the library compiles the statement on a local copy of the schema. `sqlite3_limit` protects the process that runs a statement, which is the server. JDBC lowers several limits on each connection, so a refusal would break it.

## Checks
One script prints what CPython's `sqlite3` and the C API return on the system's SQLite, on a file through the library, and on a tenant. The three outputs must be equal. It found one difference: `last_insert_rowid()` after an `INSERT OR FAIL` that fails on its second row. CPython's own 436 tests pass on local databases through the library, with 6 skipped.
