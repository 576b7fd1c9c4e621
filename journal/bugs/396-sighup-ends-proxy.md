# Bug 396: SIGHUP ends the proxy

- **Status:** fixed.
- **Found by:** a model-run check of tokens and tenant separation.
- **Cases:** `tests/cases/clients/sighup_ends_proxy.py`.
- **Symptom:** a certificate renewal killed `pagefill proxy`.
- **Cause:** only `serve` handled the signal.
- **Fix:** both commands use `reload_on_hangup`.
