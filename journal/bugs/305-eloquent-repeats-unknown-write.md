# Bug 305: Eloquent applied a write twice, and reported success

- **Status:** fixed.
- **Found by:** a model-run check of the C library against the frameworks' sources.
- **Symptom:** a TCP reset replaced the response to a write without a key. One `insert()` added two rows.
- **Cause:** Eloquent reconnects and repeats a statement whose error contains a phrase such as "reset by peer". `OUTCOME_UNKNOWN` quoted the operating system.
- **Fix:** every error of the client core has the name of the error's kind, such as `ConnectionReset`, in place of the system's or the resolver's text. That covers texts that a server quotes. A load balancer's page can have any text, so the C library's `OUTCOME_UNKNOWN` has a fixed message, and its cause goes to `sqlite3_log`.
- **Test:** `tests/cases/clients/eloquent_repeats_write_with_unknown_outcome.py`, and `message_has_no_text_of_the_operating_system` in `pagefill-client`.
