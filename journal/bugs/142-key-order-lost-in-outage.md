# Bug 142: a key whose successor was loaded in a store outage was never retired

- **Found by:** a model-run check of the operator's tools.
- **Cases:** `tests/cases/authentication/key_rotation_in_outage_never_retires_key.py`, also with `--sighup`.
- **Symptom:** the rotation's last step succeeded, and a server with the old key file still started and accepted old tokens.
- **Cause:** only a start or a reload wrote the order of the keys to the bucket, and a failed write was forgotten.
- **Fix:** the key ring keeps each order that it has loaded until the bucket has it. Every access to the record writes
  those, including the check every 30 s.
- **Tests:** the second half of `credentials::key_reload_reaches_the_known_servers_while_the_store_is_down`, which fails without the fix.
- **Cost:** none.
