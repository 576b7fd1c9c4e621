# Bug 303: a write ran in the next tenant of its name

- **Status:** fixed.
- **Found by:** a model-run check of suspected bugs.
- **Symptom:** without tokens, a delayed request with an application's key, or the first write of a client whose clock was ahead, committed in a re-created tenant.
- **Cause:** an application's key named no incarnation. A first key was bound only by its time, which came from the wall clock.
- **Fix:** the proxy adds `Pagefill-Epoch`, and a key's time is the store's (bug 302). The simulation's checker again allows a write in a successor only while its client waits, as before `5fbe7e88`, and its opaque keys have the proxy's headers. A request that goes straight to a server without that header equals one for the next tenant byte for byte, so nothing can bind it but a token.
- **Test:** `tests/cases/clients/late_write_runs_in_next_tenant.py`, and the planted bug `IgnoredEpoch`.
- **Cost:** the proxy reads the tenant's position before its first request with an application's key, unless an earlier response has had it.
- **Expected failure:** that case with `--direct`.
