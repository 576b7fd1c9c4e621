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

`sqlite3_prepare` must report errors and columns, so it sends a `describe`. Each connection caches those, and drops them when it changes the schema or a query's columns differ. SQLite's own copy of the schema is stale in the same way.

## Checks
One script prints what CPython's `sqlite3` and the C API return on the system's SQLite, on a file through the library, and on a tenant. The three outputs must be equal. It found one difference: `last_insert_rowid()` after an `INSERT OR FAIL` that fails on its second row. CPython's own 436 tests pass on local databases through the library, with 6 skipped.
