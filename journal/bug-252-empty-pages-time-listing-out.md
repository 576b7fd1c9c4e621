# Bug 252: a listing timed out although its pages arrived

- **Found by:** a model-run check of operations.
- **Symptom:** behind a proxy that returned 200 empty truncated pages, as a versioned bucket can for delete markers,
  `restore` failed after 10 s with "ListObjectsV2: no reply".
- **Cause:** one timeout covered all requests for up to 1,000 keys, and each retry began at the first page.
- **Fix:** a truncated page that no other attempt has reached restarts the timeout and postpones the next hedge.
- **Test:** `mock::empty_truncated_pages_extend_the_timeout_of_a_listing`.
- **Cost:** such a call holds its permit for longer. Only its first 1,000 pages count, so that an endless listing fails.
