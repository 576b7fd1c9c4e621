# Bug 173: a time in a named zone restored another state

- **Found by:** a model-run check of the operator's tools.
- **Case:** `tests/cases/backup/named_time_zone_is_read_as_utc.py`.
- **Symptom:** `--timestamp "Sat, 09 Jan 2027 05:11:33 CET"` restored the state of an hour later, without an error.
- **Cause:** RFC 2822 defines offsets only for UT, GMT and eight US zones, and has parsers read any other name as UTC.
- **Fix:** `parse_timestamp`, which every command and endpoint uses, refuses those names.
- **Tests:** `timestamp::tests::ambiguous_and_invalid_text_is_rejected_with_the_cause`.
- **Cost:** such a time needs a numeric offset, also in a zone that equals UTC.
