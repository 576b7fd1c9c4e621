# Bug 201: a replicated owner without write access refused writes and kept its tenant

- **Found by:** the simulation's `store-cutoff` profile, in seeds 251 and 372 of 600. It was not run on separate processes.
- **Symptom:** one server could not write to the store. Once its page memory was full, every write of its `replicated` tenant got `UNAVAILABLE` until the check ended, although its peers could write.
- **Cause:** a tenant was passed on only if a commit waited, or the bucket was 60 s or 128 MiB behind. Pages leave memory only once they are in the bucket, so a smaller `--page-memory` refused writes before any of those.
- **Fix:** an owner also counts as stalled while it refuses writes for lack of page memory and the bucket lacks a commit that is 5 s old. The usual test writes then decide.
- **Test:** `replicated_owner_without_store_writes_is_replaced_once_its_page_memory_is_full` times out without the fix.
- **Cost:** in a store outage, such a tenant's standby sends a test write about every 2 s.
