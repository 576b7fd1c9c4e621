# Bug 409: a blocking client with one seed missed an early failover

- **Status:** fixed.
- **Found by:** a model-run check of the connectors.
- **Symptom:** the seed died after the process's first request. The transaction failed with "cannot connect", although the response had named the standby.
- **Cause:** a member becomes a target once a ping has verified it, and a blocking client runs that ping only during its calls.
- **Fix:** when no target accepts a connection, the client first waits for those pings.
- **Test:** `tests/cases/clients/c_library_misses_failover_after_first_request.py`.
- **Cost:** that error comes up to 1 s later if the members' addresses drop packets.
