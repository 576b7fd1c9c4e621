# Bug 123: the Django backend discarded writes after `set_autocommit(True)`

- **Found by:** a model-run check of the changes to SQL and its clients.
- **Cases:** `tests/cases/clients/django_autocommit_on_loses_writes.py`.
- **Symptom:** After `set_autocommit(False)`, a read and `set_autocommit(True)`, later writes succeeded and were rolled back when the connection closed.
- **Cause:** `Cursor.execute` sends BEGIN before every statement while `isolation_level` is set, and setting it to `None` did not commit, as it does in `sqlite3`.
- **Fix:** `isolation_level` is a property that commits. Other differences from `sqlite3` are fixed too:
  - A raw cursor, from `connection.connection.cursor()`, rewrote `%s`, so `strftime('%s', ?)` returned `?`.
    After `close()` it opened a new stream and autocommitted.
  - A failed statement left the previous rows in its cursor.
  - A `ROLLBACK` statement could not end a lost transaction.
  - Any DDL with the word `temp` counted as a temporary object, so one failed request disabled the connection.
  - After a request that had not reached the server, the stream kept the write lock until its idle timeout.
    A rollback now closes it with the last baton. If the request ran and its response was lost, that baton is
    stale and the timeout still applies.
- **Tests:** seven in `BackendTest` of `tests/clients/test_django.py`, from `test_turning_autocommit_on_ends_the_transaction` on.
- **Cost:** a rollback after a failed request sends one request, with a timeout of 5 s.
