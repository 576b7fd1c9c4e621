# Bug 505: the C library kept deleted values in local files

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools.
- **Symptom:** with the library in place of Debian's, a deleted value stayed in a local file, and `x'61' LIKE 'a'` was true.
- **Cause:** its SQLite lacked Debian's options `SECURE_DELETE` and `LIKE_DOESNT_MATCH_BLOBS`.
- **Fix:** `crates/pagefill-c/build.rs` defines both. Tenants are unchanged.
- **Cost:** a deletion in a local file overwrites the freed space, as with Debian's library.
- **Limit:** `ENABLE_UPDATE_DELETE_LIMIT` needs a regenerated parser, and `ENABLE_FTS3_TOKENIZER` lets SQL text supply a pointer. Both stay off, and a statement that needs one fails.
- **Test:** `tests/cases/clients/c_library_keeps_deleted_rows_in_local_file.py`.
