# Refusing the drivers that lose data

## Problem

At `0fdca77`, 13 of the 24 open losses, wrong answers and regressions were inside five third-party drivers: the Python, Rust
and Node.js `libsql` packages, `@tursodatabase/serverless` and `django-libsql-backend`. In most of them the request that loses
data equals, byte for byte, one of a correct program ([bug 133](bugs/133-rust-statement-survives-rollback.md)). The server had
grown a guard for each case that it could see. Guards guessed the client from the shape of a request, and interfered: `BEGIN;`
meant Knex, that also matched Python, and so the server removed Python's semicolons.

## Options

| Option | Result |
|---|---|
| More guards | Cannot end bugs 133, 176, 226, 248 and 269, which the server never sees |
| Read-only access | Bugs 214, 226 and 248 corrupt reads. Python would drop its scripts silently while its queries work |
| An opt-in flag | Keeps every guard, and every loss for those who set it |
| Refusal, after shipping replacements | Chosen |

## Identifying each driver

| Driver | Mark | Rejected |
|---|---|---|
| `libsql` packages | `x-libsql-client-version: libsql-remote-*` | The whole prefix. `libsql-client-go` sends `libsql-remote-go-*` and shares no code with the Rust crate, so it is served |
| Serverless | The first and last bytes of its `JSON.stringify` output, on `v3` | Headers: they equal those of `@libsql/client`, and depend on the runtime. The parsed shape `[sequence, get_autocommit]`: any program may send it, and pagefill's own drivers do. It also missed versions before 1.2, which send no `get_autocommit` |
| Django | The first bytes of its `v1` bodies, which have no `want_rows` | `User-Agent: Python-urllib`, the first choice: behind a proxy that replaces it, only the buffered batches were refused. Its first requests: it sends none of its own, and keeps no stream. Removing `v1`: `@libsql/client` 0.1 and Python's `libsql-client` use it over HTTP |

The serverless driver's pipelines are matched only without a baton. It cannot get one, because its cursors fail with an HTTP
error. An error entry in a 200 cursor would make it send a lone `get_autocommit`, and so obtain a baton. Its pipelines get the
opposite treatment, since there it reports only the status of an HTTP error.

I first left the lone `sequence` of versions before 1.2 served, expecting only `exec()` to use it. With the real packages, 0.1.3's
`compat` `execute()` wrote a row that way, and 1.1.3's `transaction()` replaced the refusal by the error of its `ROLLBACK`.

Limits: a program of its own that encodes exactly as the serverless driver is refused, and the error says how to avoid that. That includes
`http.client` programs, since the Django driver may be behind a proxy that removes `User-Agent` ([bug 334](bugs/334-django-libsql-without-user-agent.md)).
That driver's `ws://` mode is another
client, with real transactions, and is served.

## A reply that `executescript` cannot hide

Python's `Connection.executescript` discards the `Result` of its batch. So a plain refusal would turn working scripts into silent
no-ops. Only a Rust panic passes, as `PanicException`. On that path, `libsql` 0.9.22 has one that a response can reach: it
unwraps `String::from_utf8` on the body of an HTTP error. A script therefore gets status 400 and a body that is not UTF-8.

The exception prints the body as decimal bytes, so it cannot name the replacement. The server's log and `docs/clients.md` do,
and so does every other call of that connection. I looked for a panic that prints text, such as a slice of `base_url` off a
character boundary, and found none. The refusal follows the whole body, because an early response can reset the connection, and
that error is hidden too. An error that precedes the refusal, such as that of an invalid token, gets such a body too.

## What was deleted, and what stays

Deleted: buffered-write guards, baton tags and suffixes, the discarded-transaction state, the `[get_autocommit, close]`
branches, the guards of `LIMIT a, b`, `last_insert_rowid()` and lone pragmas in cursors, and the rewriting of `ROLLBACK` errors.

`make_transaction_atomic` stays, although it was written for Django: the manual of `0fdca77` promises it to every caller of
`v1/batch`, and without it such a batch would commit without its failed step. `find_discarded_state`, `check_wrapped_batch` and
`fail_uncommitted_writes` protect `@libsql/client`. The cases of bugs 17, 38, 83 and 238 used Python's `libsql` only as a client,
and now send their own requests.

During a rolling upgrade, a server of `0fdca77` still serves these drivers, and a new owner no longer has their guards. So
programs must change driver first.

## Evidence

`tests/cases/clients/drivers_that_lose_data_are_served.py` calls 51 entry points of the five real packages. Each raises, the
tenant's txid stays, and the server counts and logs the tenant. Run once by a script, outside CI:

| Packages | Result |
|---|---|
| Python `libsql` 0.1.1 and 0.1.6, `libsql-experimental`; Node.js `libsql` 0.3.19 and 0.4.7; serverless 0.1.3, 0.2.4, 1.1.3, 1.2.3 and 1.4.0 | Refused, and no row is written |
| 19 versions of `@libsql/client` from 0.1.6 to 0.18.0, `@prisma/adapter-libsql` 7.10.1 and Python's `libsql-client`, each over HTTP and WebSocket | Served |

## What an application sees

The metric `pagefill_refused_client_requests_total` counts refusals by `tenant` and `driver`. The log has a
warning for each such pair, at most once a minute. A server names 1,000 pairs, and counts further ones without a tenant.

Two of the drivers do not name themselves, so a program of your own can match them:

| Taken for | Request | To avoid that |
|---|---|---|
| `django-libsql-backend` | A `v1` body as Python's `json.dumps` writes it, without `want_rows`, other than from `curl`, `requests` or `httpx`; or a `v1/batch` that starts with `BEGIN` and `PRAGMA foreign_keys = ON` | Use `v3/pipeline` |
| `@tursodatabase/serverless` | A `v3` body in exactly that driver's encoding, other than from `curl` | Put `baton` last in the body |
