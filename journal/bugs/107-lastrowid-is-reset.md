# Bug 107: Python's `lastrowid` became 0 after a later statement

- **The `libsql` packages** are now [refused](../refused-drivers.md). The workarounds and cases below that served only them are deleted.
- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/lastrowid_is_reset_to_zero.py`,
  `tests/cases/clients/lastrowid_is_reset_by_fts4_trigger.py`.
- **Symptom:** a child row got the parent 0.
- **Cause:** every result carried `last_insert_rowid`, which is 0 on the new stream that the client opens
  after each autocommit.
- **Fix:** the field is null while the stream has inserted nothing. An update hook tells an inserted rowid 0
  from that. Only the table after INTO counts: FTS4 replaces row 0 of a shadow table in every write.
- **Tests:** `close::new_stream_reports_a_rowid_only_if_it_has_inserted_one`.
- **Cost:** one callback for each changed row.
