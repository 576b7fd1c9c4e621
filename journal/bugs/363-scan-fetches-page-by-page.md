# Bug 363: an ordinary scan takes a round trip for each missing page

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of missing pages.
- **Case:** `tests/cases/overload/cold_scan_fetches_one_page_per_round_trip.py`.
- **Cause:** a fabricated row that satisfies a `LIMIT` or raises an error ends each pass at its first missing leaf. That page was predicted, so the fallback to read-ahead never starts.
