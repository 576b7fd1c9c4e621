# `import` and `copy` timed out on a slow link

**Found by** a model-run check against outside specifications.

**Cases:** `tests/cases/object_store/bulk_transfers_time_out_on_slow_link.py`.

**Symptom.** An import at 50 Mbit/s and a copy at 100 Mbit/s failed with "object store is unavailable", with the link saturated.

**Cause.** A request's deadline was fixed at its start, and allowed at most for its own bytes, although 16 or 32 segments shared the link. Uploads were also sent again after 11 s, which added load.

**Fix.** A `Bulk` download times out only after 30 s without a byte. An upload reports no progress, so its deadline allows for all bytes in flight at 1 MB/s. It is sent again only once it takes twice as long as the latest upload did, or half of that allowance. After three failed attempts nothing extends a deadline, so a connection that keeps breaking still ends the call.

**Tests:** `crates/pagefill-store/tests/scheduling/slow_link.rs`.

**Cost.** A store that accepts connections and never answers fails a large import after up to 5 minutes instead of 47 s, and later with `--all`. Uploads need a link of 1 MB/s.
