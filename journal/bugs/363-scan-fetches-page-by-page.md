# Bug 363: an ordinary scan takes a round trip for each missing page

- **Status:** fixed.
- **Found by:** a model-run check of missing pages.
- **Case:** `tests/cases/overload/cold_scan_fetches_one_page_per_round_trip.py`.
- **Symptom:** `WHERE done_at IS NULL LIMIT 1`, an `UPDATE` of a `NOT NULL` column or a JSON filter timed out after 30 s, at 20 to 40 pages a second.
- **Cause:** a fabricated row that satisfies a `LIMIT` or raises an error ends each pass at its first missing leaf. That page was predicted, so the fallback to read-ahead never starts.
- **Fix:** the live connection's own misses [start a scan or a download](../scan-detection.md).
- **Tests:** `crates/pagefill-sqlite/tests/run_ahead/scan_search.rs`.
- **Cost:** a blocking miss reads up to 32 local interior pages to find its parent.
