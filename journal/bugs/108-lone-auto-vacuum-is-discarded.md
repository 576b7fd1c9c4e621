# Bug 108: A lone `PRAGMA auto_vacuum` succeeded with no effect

- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/lone_auto_vacuum_pragma_is_discarded.py`.
- **Symptom:** the mode stayed 0, also after a later VACUUM.
- **Cause:** to turn it on or off, SQLite keeps the mode on the connection until a VACUUM, and the client
  closed its stream first.
- **Fix:** the pragma fails with `STREAM_STATE_DISCARDED` if it is alone and the database's mode shows that it
  has not taken effect. A change between FULL and INCREMENTAL applies at once, so the text alone cannot
  decide.
- **Tests:** `close::lone_auto_vacuum_pragma_fails_only_if_it_has_no_effect`.
- **Cost:** none.
