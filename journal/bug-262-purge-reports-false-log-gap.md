# Bug 262: a purged and recreated tenant reports a lost log record

- **Status:** open. No fix was tried.
- **Found by:** a model-run check of recent fixes.
- **Case:** `tests/cases/groups/purge_reports_false_log_gap.py`, an expected failure.
- **Symptom:** after a server's pause of 2 s, 100 tenants are deleted, purged and created again. One or two get
  `UNAVAILABLE: log record ... is missing`. Nothing is lost, and their next requests succeed.
- **Cause, by reading:** a replica that has not seen the deletion takes a peer's later position as proof of a record.
  `Log::catch_up` finds the purged slot free, and calls `report_gap` without checking `is_deleted`.
- **Fix to try:** report no gap for a deleted head.
