# Bug 551: the failing upload of a request without a client blocks its tenant's reads

- **Status:** open. `0059abb1` has it too.
- **Found by:** a model-run check of the core under faults.
- **Case:** `tests/cases/object_store/abandoned_upload_blocks_reads.py`.
- **Symptom:** a request to a `replicated` tenant commits a spilled transaction and then reads, so its upload follows its commit. If the store fails that upload and the client has left, every read of the tenant waits 15 s and gets `UNAVAILABLE`, for about 40 s. Nothing is lost.
- **Cause:** a read settles a lost write, so it waits for one that has begun to commit ([bug 387](387-disconnected-migration-blocks-reads.md)). Such a request is cancelled after 1 s, but `upload_changes` in `execution/write_admission.rs` ignores a stop once the request has committed. It ends only after `UPLOAD_RETRY_TIMEOUT`, and then withdraws the commits.
- **Possible fix, not attempted:** withdraw the commits at a stop. That would also discard the commits of an abandoned or cancelled script whose upload is only slow, which bug 387 keeps.
