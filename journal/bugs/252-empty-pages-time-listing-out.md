# Bug 252: a listing timed out although its pages arrived

- **Found by:** a model-run check of operations.
- **Symptom:** behind a proxy that returned 200 empty truncated pages, as a versioned bucket can for delete markers,
  `restore` failed after 10 s with "ListObjectsV2: no reply".
- **Cause:** one timeout covered all requests for up to 1,000 keys, and each retry began at the first page.
- **Fix:** a truncated page that no other attempt has reached restarts the timeout and postpones the next hedge.
- **Test:** `mock::empty_truncated_pages_extend_the_timeout_of_a_listing`.
- **Cost:** such a call holds its permit for longer. Only its first 1,000 pages count, so that an endless listing fails.

## An error on a late page

- **Found by:** a model-run check of this fix.
- **Case:** `tests/cases/object_store/listing_retry_times_out.py`.
- **Cause:** the retry starts at the first page, and timed out before it reached a new one.
- **Fix:** after each of a call's first three failures, its pages count from the first again.
- **Test:** `mock::repeated_pages_after_an_error_extend_the_timeout_of_a_listing`.
- **Cost:** a listing that always fails on a late page runs up to three more times.

## A stalled request for a late page

- **Found by:** a model-run check of the second fix.
- **Case:** `tests/cases/object_store/stalled_page_times_listing_out.py`.
- **Symptom:** one request for page 230 of 250 is never answered. `restore` fails after 23 s, 13 attempts and 1,437 pages.
- **Cause, by reading:** only a failure resets the count of pages. Hedges start at the first page, and so make no counted progress.
- **Fix, which replaces both earlier ones:** the store client follows continuation tokens itself. Each page is a call with its own
  timeout, hedges and retries, so nothing starts at the first page again, and the count of pages is gone.
- **Cost:** each page queues for a permit. An endless listing fails after 2,000 consecutive pages without a key, in place of
  1,000 pages and 10 s (`mock::endless_listing_fails`).
