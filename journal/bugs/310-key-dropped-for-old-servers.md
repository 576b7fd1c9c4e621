# Bug 310: with servers of `0fdca77`, a key was dropped

- **Status:** fixed.
- **Found by:** a model-run check of the drivers.
- **Symptom:** the proxy removed an application's key, and three copies gave three rows. A driver's write committed after the read that settled it.
- **Cause:** after a 404 or `KEYS_UNAVAILABLE`, the client core sent its requests without keys, and so without deadlines.
- **Fix:** that fallback is deleted. The error names the upgrade step.
- **Test:** `tests/cases/upgrade/clients_refuse_old_servers.py --proxy`. The two cases that showed the bug now run beside servers of `0059abb1`.
