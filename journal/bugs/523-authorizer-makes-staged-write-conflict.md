# Bug 523: with an authorizer, a write after large temporary writes can get `SQLITE_BUSY`

- **Status:** open. `0059abb1` does not have it. `BEGIN IMMEDIATE` avoids it.
- **Found by:** a model-run check of the drivers' fixes.
- **Symptom:** with PHP's `SQLite3`, a deferred transaction writes 1.5 MB to a temporary table, another connection commits, and the transaction's first write to the tenant fails. A file and PDO commit.
- **Cause:** the authorizer's copy of the schema and its guard read `main.sqlite_schema`, which takes a snapshot. Since the fix of bug 423 the temporary writes take no write lock, and they exceed the limits of the statement log that would move the transaction to a newer snapshot.
- **Options:** omitting the guard of a temporary write is not enough, since the schema is also read inside the transaction after `CREATE TEMP TABLE`. A fix must read it outside the transaction. Undoing the fix of bug 423 would block other clients' writes during any client's temporary writes, which is worse.
- **Test:** `tests/cases/clients/authorizer_makes_staged_write_conflict.py`, an expected failure.
