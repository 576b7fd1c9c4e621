# Bug 461: the proxy did not repeat a Knex write after `OVERLOADED`

- **Status:** fixed.
- **Found by:** a model-run check of writes.
- **Symptom:** a write outside a transaction failed at the first refusal with `Retry-After`. No release had this bug.
- **Cause:** the proxy left that retry to the sender of each forwarded request, and Knex has none.
- **Fix:** the proxy leaves it only to a sender that asks for the route, as drivers do. It repeats other requests under the same key, within its retry budget.
- **Test:** `tests/cases/clients/knex_write_is_not_retried_by_proxy.py`.
