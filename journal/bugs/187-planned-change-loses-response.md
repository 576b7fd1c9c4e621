# Bug 187: a level change or handover failed writes with a response over 16 KiB

- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/planned_change_loses_response.py`. It depends on timing, and may need a busy machine.
  12 of 10,613 writes failed before the fix, and none of 38,238 in three runs after it.
- **Symptom:** `OUTCOME_UNKNOWN: the write was applied, but its response was lost`, without any fault.
- **Cause:** a router dropped its call once the owner had been silent for the hedge timeout, 4 ms or more, and a later
  epoch existed. The retry found a receipt, which holds no response of that size.
- **Fix:**
  - While the same process owns the later epoch, the router keeps waiting, up to 400 ms of silence. Until then a retry would
    go to that process anyway.
  - Otherwise it retries at once, but keeps the first call open. If the first retry finds a receipt without a response,
    the router waits up to 1 s for that call. It recognizes that result by its kind and message, since `2c31e40` sends
    that text and cannot decode a new kind. `RequestError` has the only copy, and a test pins it.
- **Failed attempt:** taking any late response after any unknown outcome gave a wrong answer. The first attempt changed
  no row, a retry then committed and lost its response, and the client got "0 rows".
- **Remains:** two changes of owner during one request, or 400 ms of silence, still give a truthful `OUTCOME_UNKNOWN`,
  which `docs/guarantees.md` allows for such a response. Planned changes alone did not cause it: no write failed in
  269 level changes without a pause (10,353 writes), 17 restarts (4,213) or 9 pairs of consecutive drains (4,021).
- **Tests:** the four from `large_response_of_a_slow_owner_survives_a_level_change` on in `crates/pagefill-cluster/tests/routing.rs`.
  The last one fails with the failed attempt.
- **Cost:** two small allocations for each write, not measured. That error can come up to 1 s later.
