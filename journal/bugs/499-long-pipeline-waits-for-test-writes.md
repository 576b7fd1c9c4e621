# Bug 499: in a store outage, each late statement of a long pipeline waited 30 s

- **Status:** fixed. No release has it.
- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/object_store/long_pipeline_holds_write_lock_in_outage.py`.
- **Symptom:** a pipeline of 20,000 updates of one row held the write lock of its `replicated` tenant until the store returned.
- **Cause:** the fix of [bug 417](417-large-request-outlasts-failed-upload.md) added up every version of a page, whereas an entry holds only the last. It also repeated a failed test write for each statement.
- **Fix:** a request whose commits add up to over 128 MiB counts its distinct pages. It makes one test write, and keeps the result.
- **Test:** `versions_of_one_page_count_once_toward_the_upload_threshold`.
- **Cost:** a set of page numbers for such a request.
