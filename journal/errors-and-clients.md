# Errors that lied, and clients that lose state

Each case below was reproduced on `5647c01` with an unmodified client, and is a test in
`tests/clients/test_semantics.py`.

## Why our checks missed them
- Every workload stopped a transaction at its first error and rolled back. Real programs send
  statements without awaiting each.
- The client tests killed servers. None made the store fail under an open transaction, stopped the
  server that held a WebSocket, or wrote through a cursor.
- The differential tests compare with SQLite on one connection. The Python and Rust clients close their
  stream after each statement outside a transaction, so they never have one.
- The transaction timeout had already met the first defect, and was fixed for that one cause.

## Half a transaction
SQLite rolls back on an I/O error, a full disk, an interrupt or no memory, and returns to autocommit
mode. With `Promise.all`, the second half of a transfer committed alone. Listing causes is how this was
missed, so the rule is now about state: if a statement fails and the transaction is gone, the stream
refuses everything until `ROLLBACK`. The exception is a statement that itself says `OR ROLLBACK`. A
trigger's `RAISE(ROLLBACK)` is not one, as the client need not know of the trigger.

Reading the clients found two more of the kind:

- Writes pipelined behind a `BEGIN IMMEDIATE` that failed ran in autocommit mode.
- The Python client sends `COMMIT`, `get_autocommit` and `close` together. After a failed commit it
  remembered "in a transaction" for a stream that no longer existed, and skipped its next `BEGIN`.

## A failed read reported as corruption
`integrity_check` takes an unreadable page for damage and goes on. Mapping error codes cannot help, as
the statement succeeds. The file now remembers a failed read, refuses further reads and any commit, and
the session asks before *each row*: `fetchone()` would otherwise return the false report and never see
an error at the end.

## "Not applied" after a commit
A cursor's batch commits first, and its results then travel in chunks through two temporary files. Each
step could fail with a code that means "not applied". Those failures now have the type `LostResult`,
which becomes a client's error only through a function that takes the commit state. `set_columns` and
the write of a step's end can no longer fail a statement at all: both run after its commit.

Making a shutdown wait for open cursors was rejected. It helps one cause, and delays every write.

## `PRAGMA foreign_keys = OFF`, then a table rebuild
The client closes its stream after the pragma, and `DROP TABLE` then cascades.

| Option | Outcome |
|---|---|
| Keep the stream | Impossible. The client forgets its baton after `close`, whatever the answer. An error makes it keep the baton, and a false "in a transaction" stops its implicit `BEGIN` |
| Remember the setting for the TCP connection or the tenant | Rejected: wrong behind a load balancer, lost in a failover, or felt by other clients |
| Foreign keys off by default | Rejected: breaks every program that relies on a cascade |
| Refuse a `DROP TABLE` that would cascade | Safe, but Django's migrations over HTTP could never run |
| **`DROP TABLE` skips its implicit `DELETE`, unless the stream has set the pragma** | Chosen. It is what stock SQLite does by default |
| **The lone pragma fails, and says why** | Chosen too. Only this protects a later `DELETE` or `REPLACE` |

Neither is enough alone: Python's `executescript` swallows errors, and the pragma has uses other than a
rebuild. The cost is real. A migration tool that sends the pragma alone now fails at that line, although
the rebuild behind it would have worked. An error with the cause was preferred to lost rows. `v1/execute`
is exempt, because Django sends the pragma there and that protocol has no streams by definition.

Over WebSocket, `close_stream` is a message of its own, so such a pragma waits up to 200 ms for it. A
lone `BEGIN` does not wait, and is caught only if both arrive together.

## A connection that never recovers
The Python client keeps its baton after an HTTP error. Answering every request on an expired stream
with a null baton would free it, and then its next `INSERT` would autocommit, as it still believes in
its transaction. So only a pipeline that rolls back and closes gets that answer. A first version also
put "in a transaction" into the baton, to free streams that had only settings. It was removed before it
landed: the client refuses to send the pragmas that would leave such a stream open.

## WebSockets in a restart
Hrana has no message for "finish and reconnect". The server stopped reading and closed, and lost what
was on the wire. Answering everything first is not enough, by the client's source: it keeps sending on a
closing socket until the handshake ends. The server now holds its responses until the client has
answered a ping and been quiet for 250 ms, and writes them together with a `hello_error`, on which
`@libsql/client` drops the socket before the program's next statement runs. Eight writers went through a
restart of three servers without an error. A request sent in the last round trip can still fail, and so
can one in a browser, which delivers messages one at a time; neither is applied.

## Text
- `serde_json` refuses half of a surrogate pair. The escapes are replaced only after a parse has failed,
  so ordinary requests pay nothing.
- `rusqlite` panics on a name that is not UTF-8, in its authorizer and in `columns()`. Both now call
  SQLite directly. It does not expose a statement's handle, so that is found by its text.

## Limits that leaked
A request of many small transactions held the write lock and its changes without bound; it now shares
the limits of one transaction. One tenant could keep all the temporary space through streams that a
WebSocket keeps alive; it now gets half.

libsql-client-ts's own suite (`SERVER=test_v2`, without its network-error group) passes on a cluster
after these changes: 164 tests over HTTP and 163 over WebSocket.
