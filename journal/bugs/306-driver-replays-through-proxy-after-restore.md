# Bug 306: a driver behind the proxy replayed a transaction after a restore in place

- **Status:** fixed.
- **Found by:** a model-run check of the drivers.
- **Symptom:** the transaction committed in the restored tenant, with rows from before the restore.
- **Cause:** the proxy answered `v3/keyed/pipeline` with 404, so the driver sent no key, and with it no baton of the transaction that it replayed.
- **Fix:** the proxy passes a driver's bodies, batons and keys on unchanged, and hedges under the driver's key. A driver refuses a proxy that does not.
- **Test:** `tests/cases/clients/driver_replays_through_proxy_after_restore.py`, and `tests/cases/upgrade/clients_refuse_old_servers.py --previous-proxy`.
- **Cost:** proxies must be upgraded before their drivers.
