# Bug 454: a download or fork omitted lost records that a server could prove

- **Status:** fixed.
- **Found by:** a model-run check of the fixes to retention and revocation.
- **Cases:** `tests/cases/backup/download_omits_lost_last_records.py`.
- **Symptom:** after the store had lost the last log records, SQL failed, but a download or fork through the same server succeeded with 2 of 5 rows.
- **Cause:** only a replica's open and a takeover used the recorded ends of [bug 342](342-lost-last-records-revert-tenant.md).
- **Fix:** a download and a fork use the server's own end, and ask the restarted members of the group for theirs. A `--txid` before the gap still works.
- **Cost:** one LAN round trip, or up to 1 s, if a member of the group has restarted. It was not timed.
