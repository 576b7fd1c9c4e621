# Bug 399: keyed requests fail in a store outage at `replicated`

- **Status:** fixed, except as under "Limits".
- **Found by:** a model-run check of clients' histories.
- **Case:** `tests/cases/replication/keyed_requests_fail_in_store_outage.py`.
- **Cause:** the first application's key loads the archives from the store.
- **Fix:** the owner of a `replicated` tenant loads them in the background, as soon as a new key would need them: after its seal, a change of the level, or the 2,048th commit. After the seal it first waits for up to 10 ms for each server, so a rack's loss causes no burst.
- **Cost:** one listing when such a tenant opens or moves, and a read and the memory for the keys of its last 10 minutes, if it has any.
- **Limits:** an outage that begins before that load has ended still fails keyed requests. The repetition of a request whose response has left memory needs the store too.
- **Tests:** `crates/pagefill-cluster/tests/cluster/keys_in_outage.rs`, with an expected failure for each limit.
