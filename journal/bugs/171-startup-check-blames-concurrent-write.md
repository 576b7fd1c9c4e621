# Bug 171: `serve` blamed a concurrent write for a store that refuses its `If-Match`

- **Found by:** a model-run check of the store, repeated with a proxy that answers 412 to a quoted ETag.
- **Symptom:** `serve` exited with "object store is unavailable", for a "conflict with a concurrent write".
- **Cause:** a refused write whose condition still holds is retried as a conflict, also on the probe's own key.
- **Fix:** the startup check reports the store as incompatible, and names the header and the quotes.
- **Tests:** `deviations::startup_check_names_a_condition_that_the_store_always_refuses`.
- **Cost:** none. Such a store is still not supported.
