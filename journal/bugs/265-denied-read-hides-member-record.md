# Bug 265: an HTTP 403 hid the record of a server of an earlier release

- **Found by:** a model-run check of [bug 241](241-corrupt-listing-names-false-standby.md)'s fix, which caused it. No release has it.
- **Case:** `tests/cases/upgrade/denied_read_hides_old_server.py`.
- **Symptom:** while the store denied the GET of a running 0.1.0 server's record and answered listings, a new server
  started beside it. After one write, the old server reported the tenant's manifest as corrupt, as in
  [bug 77](077-new-binary-beside-0.1.0.md). By reading, a start could likewise miss a server of `2c31e40` with the same
  node id, whereas `revoke` and other commands that need every member failed, as they should.
- **Cause:** a record without a checksum is verified by a GET, and `find_stored_keys` took every rejection for absence.
- **Fix:** a rejection counts as absence only for a key that is outside `nodes/` or does not parse. Otherwise the listing
  fails with that error, and so does a server's start.
- **Tests:** `registry::tests::denied_read_of_a_listed_record_is_an_error`, and for the unchanged part
  `denied_read_of_a_key_that_cannot_be_a_record_repeats_the_listing`.
- **Cost:** while such a GET is denied, a running server that has not verified the record keeps its last listing.
