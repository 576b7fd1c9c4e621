# Bug 312: beside `0fdca77`, the list of tenants is wrong and a fork is empty

- **Found by:** a model-run check of the operator's tools.
- **Case:** `tests/cases/upgrade/list_is_wrong_after_reuse_in_upgrade.py` and `fork_through_previous_release_is_empty.py`.
- **Symptom:** in a mixed cluster the list omitted or invented a tenant whose name was reused. `fork --url` through an old server created an empty tenant.
- **Cause:** `0fdca77` lists a tenant under another key, and ignores `seed`.
- **Fix:** the support for that release is deleted: peer version 3, its framing, and the gates on write version 4. A new server does not start beside it. Before a command changes anything, the command line reads the cluster's versions and refuses. Both errors name the upgrade through `0059abb1`. The first case now runs beside `0059abb1`, and the second expects the refusals, and that the data opens once the old server has stopped.
- **Cost:** one more request for each command that changes something.
