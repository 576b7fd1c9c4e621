# Bug 278: a key reload could cut off a server that had just started

- **Found by:** a model-run check of related code, by reading. A test with two servers on TCP reproduced it.
- **Symptom:** a server that had missed a peer's start accepted a key file with none of that peer's keys.
- **Cause:** the check asked the cached members. [Bug 53](053-revocation-misses-servers.md) made only the server that receives `key reload` list
  the bucket, and not the others, nor one that receives SIGHUP.
- **Fix:** a reload that removes a key first lists the members. If that fails or takes 2 s, it uses the cached ones, so
  that a store outage cannot prevent a key's removal.
- **Test:** `key_reload_keeps_the_only_key_of_a_server_that_the_cached_members_lack` in
  `crates/pagefill-cluster/tests/revocation.rs`.
- **Cost:** one listing on each server that removes a key. In a store outage the key stays valid for up to 2 s longer.
- **Limits:** the check still passes for a peer that does not answer, or that registers after the listing. The first has an expected failure in the same file.
