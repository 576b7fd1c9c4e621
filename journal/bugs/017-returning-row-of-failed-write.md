# Bug 17: `INSERT ... RETURNING` returned the id of a row that was not stored

- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/returning_row_for_uncommitted_insert.py`.
- **Symptom:** `fetchone()` returned an id although the commit had failed, as over a quota.
- **Cause:** a cursor spools rows as SQLite steps, and the commit comes after the last row. The client never
  read on to the error.
- **Fix:** a write step that fails is sent as its error alone. The spool only appends, so its reader skips the
  step's other lines. The step's beginning goes too, so that a client that fetches nothing gets the error.
- **Tests:** `failures::cursor_omits_the_rows_of_a_write_whose_commit_fails`.
- **Cost:** none.
