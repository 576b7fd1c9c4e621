# Python's `lastrowid` became 0 after a later statement

- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/lastrowid_is_reset_to_zero.py`.
- **Symptom:** a child row got the parent 0.
- **Cause:** every result carried `last_insert_rowid`, which is 0 on the new stream that the client opens
  after each autocommit.
- **Fix:** the field is null while the stream has inserted nothing. An update hook tells an inserted rowid 0
  from that.
- **Tests:** `close::new_stream_reports_a_rowid_only_if_it_has_inserted_one`.
- **Cost:** one callback for each changed row.
