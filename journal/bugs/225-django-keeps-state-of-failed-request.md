# Bug 225: one failed request left Django without foreign keys or JSON

- **Found by:** a model-run check of the clients.
- **Symptom:** after a failed request of a schema change, the connection stored orphans without an error. After a failed
  first use of `JSONObject`, every later one raised `NotSupportedError`.
- **Cause:** Django's SQLite backend assumes that these statements cannot fail. It skips `PRAGMA foreign_keys = ON` if
  reading the setting, `BEGIN` or `COMMIT` fails, and does not repeat a failed `ON`. `pagefill_django` then restored `OFF` on
  its next stream. Django also caches any `OperationalError` of its JSON query as `supports_json_field = False`.
- **Fix:** those failures turn foreign keys on. A failed `ON` outside a transaction drops the stream, and the next one runs it.
  `supports_json_field` is a constant.
- **Tests:** `test_failed_request_of_a_schema_change_leaves_foreign_keys_on`, `test_refused_pragma_leaves_foreign_keys_on`
  and `test_failed_request_does_not_disable_json` in `tests/clients/test_django.py`.
- **Cost:** up to two more requests after such a failure. During an outage, its error can take a second timeout.
