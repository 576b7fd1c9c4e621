# Bug 377: one keyed write loaded ten minutes of responses

- **Status:** fixed.
- **Found by:** a model-run check of tokens and bad input.
- **Case:** `tests/cases/overload/first_keyed_write_loads_all_responses.py`.
- **Symptom:** after a restart, one small keyed write took 3 to 4.5 s and 2.3 GiB. An idle owner and its standby held 830 MiB each.
- **Cause:** a new owner read 64 whole key archives at once to learn their keys. Responses that were not archived yet counted toward no budget.
- **Fix:** an archive with 256 KiB of responses gets an index without them, which a new owner reads instead. An archive ends at 16 MiB, and about 32 MiB of them are read at once, which also bounds those of `0059abb1`. Unarchived responses count toward the log tails in `--page-memory`, so their tenant's writes wait and are then refused, and 8 MiB of them make a tail due. Of the archived responses that are over 10 s old, a tenant keeps 128 KiB in memory; it kept 4 MiB for ten minutes.
- **Not chosen:** a new version of the archive, which servers of `0059abb1` could not read during an upgrade. They ignore the name of an index.
- **Test:** `keys_with_large_responses_are_loaded_without_them` in `crates/pagefill-storage/tests/storage/idempotency.rs`.
- **Cost:** one more PUT for each archive with large responses, and more compactions of their tenants. A late repetition reads its response from the bucket more often.
- **Limits:** in the bucket, ten minutes of responses are limited only by the tenant's rate of writes, as its log is.
