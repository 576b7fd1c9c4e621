# Bug 247: the `libsql` packages continue a transaction whose `ROLLBACK` was not delivered

- **Status:** closed, because the driver is [refused](../refused-drivers.md). The workarounds and cases below that served only that driver are deleted.
- **Found by:** a model-run check of the clients, whose load run met it twice in 200 s.
- **Case:** `tests/cases/clients/undelivered_rollback_commits_half.py`, also with `--kill` and `--node`. With `--network` or `--kill --redirect` it is an expected failure, as is `node_stays_expired_after_undelivered_rollback.py`.
- **Symptom:** a statement and its block's `ROLLBACK` both got "Connection refused" from a server that only forwarded. Python's next block sent no `BEGIN`, and committed the failed block's first half. In Node.js a later `INSERT` succeeded inside the abandoned transaction and was lost, and each later `BEGIN` failed and kept the write lock held.
- **Cause:** the packages keep their baton after a network error, and the owner keeps the transaction for its idle timeout.

## Fix

The baton of these packages' transactions ends in a tag: a hash of the answering server's node id, and a random number of its process. A server that gets the tag of its own earlier process closes the stream and returns `STREAM_EXPIRED`. Other servers ignore the tag, so a transaction still continues through a load balancer. To `2c31e40` it is trailing bytes.

If that close fails, the client gets its error instead: the transaction may still be open on the owner. The first version ignored it, and so could also confirm a `ROLLBACK` that had not run.

Node.js's `transaction()` sends no `ROLLBACK` after a failed `BEGIN`, so it keeps an expired baton until the application sends one. `b79561e` let two failed `BEGIN`s end that state. A model-run check of that fix showed that a program which ignores the errors of nested `BEGIN`s then committed half of its transaction (`nested_begin_commits_half.py`). Its requests equal two retries of `transaction()`, so the recovery was removed, and the `--node` cases send that `ROLLBACK`.

- **Tests:** `crates/pagefill/tests/cli/abandoned_transactions.rs`, `restarted_server_reports_a_rollback_only_after_closing_the_stream` and `tagged_baton_decodes_and_only_a_restart_expires_it`.
- **Cost:** a transaction of these packages fails if its server restarts between two of its requests, even if none was lost. Its batons are 40 bytes longer, and its pipelines' responses are copied once more.

## Open

The bug remains if both requests are lost, and the next one arrives within the idle timeout at the same process (a network outage) or at another server (a load balancer that sent both to the dead one).

It also remains in the restart that upgrades a server from `2c31e40`, whose batons have no tag (`--upgrade`, an expected failure). To expire untagged batons would fail every healthy transaction that a load balancer moves from an old server to a new one. A stop that outlasts the idle timeout avoids the bug (`--upgrade --wait`).

A proxy dropped the two requests of the Python program and recorded the other eight. Apart from their batons, they equal those of a correct program with one longer block. So only signs outside the requests are left. Rejected, by reading:

| Option | Why not |
|---|---|
| Expire a transaction that changes its TCP connection | A proxy changes it between any two requests |
| Expire it on any server once its issuer is dead | That fails the transactions that a load balancer has moved correctly, and each request would need a probe of the issuer |
| Roll back on a `BEGIN` inside a transaction | SQLite keeps that transaction, Python sends no such `BEGIN`, and Node.js's lost write comes before it |
