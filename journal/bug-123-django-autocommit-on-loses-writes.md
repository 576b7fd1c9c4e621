# Bug 123: the Django backend discards writes after `set_autocommit(True)`

- **Found by:** a model-run check of the changes to SQL and its clients.
- **Cases:** `tests/cases/clients/django_autocommit_on_loses_writes.py`, an expected failure.
- **Symptom:** After `set_autocommit(False)`, a read and `set_autocommit(True)`, later writes succeed and are rolled back when the connection closes.
- **Cause:** `Cursor.execute` sends BEGIN before every statement while `isolation_level` is set, and setting it to `None` does not commit, as it does in `sqlite3`.
- **Fix:** open, and not attempted. Proposed: Make `isolation_level` a property that commits.
