# Bug 304: a repeated key was applied twice

- **Status:** fixed within a key's scope, which is one tenant and 10 minutes.
- **Found by:** a model-run check of suspected bugs.
- **Symptom:** each copy succeeded and inserted a row, on a WebSocket, on a cluster that was recovered from a copy, through a server of `0fdca77`, in a fork, and after 11 minutes.
- **Cause:** a WebSocket ignored the header, and `copy` omitted the key archives.
- **Fix:** a WebSocket's handshake refuses the header. Each round of `copy` stores the new keys without their responses, so a repeat gets `OUTCOME_UNKNOWN`. Servers of `0fdca77` no longer join a cluster. A fork is another tenant, and no bounded store remembers every key, so those two variants show a key's scope, and stay as expected failures.
- **Test:** `tests/cases/clients/repeated_key_is_applied_twice.py`.
- **Cost:** `copy` lists a tenant's archives in a round that follows a compaction.
