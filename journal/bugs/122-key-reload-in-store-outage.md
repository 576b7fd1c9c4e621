# Bug 122: `key reload` reloaded no server while the store was down

- **Found by:** a model-run check of the changes to credentials.
- **Cases:** `tests/cases/authentication/key_reload_fails_in_store_outage.py`.

## Symptom

The command failed at once, where `2c31e40` reloaded every server.

## Cause

The fix of bug 53 takes the members from the bucket, and gave up without them.

## Fix

The known members reload. The command still fails, and says that there may be others.

## Tests

`crates/pagefill/tests/cli/credentials.rs`: `key_reload_reaches_the_known_servers_while_the_store_is_down`.

## Cost

None.
