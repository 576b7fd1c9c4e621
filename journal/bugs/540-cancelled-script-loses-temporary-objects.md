# Bug 540: a cancelled script outside a transaction loses its temporary objects silently

- **Status:** fixed, except for a plain Hrana client that keeps its stream after `OUTCOME_UNKNOWN`.
- **Found by:** a model-run check of the fixes of the drivers.
- **Symptom:** a script creates a temporary trigger and commits a row, and is cancelled before its response. Later writes run without the trigger, and get no `STATE_LOST`. `0059abb1` has this too.
- **Cause:** the fix of bug 533 recorded possible objects only inside a transaction, and only for temporary objects. Pragmas were lost in the same way, and both also after `OUTCOME_UNKNOWN`.
- **Fix:** one guard covers every request of the client core, and so all drivers and the C library, also behind the proxy. If a request that may commit is dropped or has an unknown outcome, the objects and settings that it creates count as lost. A request outside a transaction whose only writes create temporary objects counts as not applied.
- **The proxy's own streams:** a `ROLLBACK` after an unknown commit continued on a new stream, since the earlier baton showed no state. If the commit's request has created state, every later request but a `close` now gets `OUTCOME_UNKNOWN`. `STREAM_EXPIRED` was tried first, and failed: the HTTP layer turns that into a successful `ROLLBACK`, again from the baton.
- **Knex:** it kept the pragmas from before a script with an unknown outcome. If that script names a pragma, the connection now fails with `STATE_LOST`, and the pool replaces it.
- **Open:** a Hrana client that gets an HTTP error has no new baton. If it reuses one that names no stream, it continues without the script's state. Such a baton holds only counters, so different clients can have the same one, and any proxy or server accepts it. A record of the loss would fail those other clients, and would miss a client that changes its proxy. A unique baton for each response would need state for every idle client, and would end with its proxy. A server, and a proxy that has forgotten the stream after 60 s, likewise answer a `ROLLBACK` from the earlier baton alone. So the client must close its stream after `OUTCOME_UNKNOWN`. The expected failure is `proxy_stream_loses_temporary_trigger.py` without a flag.
- **Cost:** such a connection gets `STATE_LOST` even if the request never arrived.
- **Tests:** `cancelled_script_reports_the_loss_of_its_state_if_it_may_have_committed`, and in `tests/cases/clients/`: `cancelled_script_loses_temporary_trigger.py`, `proxy_stream_loses_temporary_trigger.py --transaction` and `unknown_knex_script_loses_pragma.py`.
