# Bug 262: a purged and recreated tenant reported a lost log record

- **Found by:** a model-run check of recent fixes.
- **Case:** `tests/cases/administration/purge_reports_false_log_gap.py`.
- **Symptom:** after a server's pause of 2 s, 100 tenants were deleted, purged and created again. One or two got
  `UNAVAILABLE: log record ... is missing`. Nothing was lost, and their next requests succeeded.
- **Cause:** a replica that had not seen the deletion took a peer's later position as proof of a record.
  `Log::catch_up` found the purged slot free, and reported a gap although the same round had read the deletion in the manifest.
- **Fix:** it reports no gap for a deleted head. A purge waits for `COLLECTION_GRACE`, so a reader that finds a purged
  slot always reads such a manifest.
- **Test:** `log::purged_record_is_no_gap_for_a_reader_that_knows_a_peers_progress` in `pagefill-storage`.
- **Cost:** none.
