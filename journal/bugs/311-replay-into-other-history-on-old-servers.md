# Bug 311: with servers of `0fdca77`, a transaction was replayed into another history

- **Status:** fixed.
- **Found by:** a model-run check of suspected bugs.
- **Symptom:** a transaction committed after a restore in place, or in the next tenant of its name.
- **Cause:** without a key, a replay did not name the transaction that it repeated.
- **Fix:** a driver refuses such servers, with an error that names the upgrade step.
- **Test:** `tests/cases/upgrade/clients_refuse_old_servers.py`. The case that showed the bug now runs on servers of `0059abb1`.
