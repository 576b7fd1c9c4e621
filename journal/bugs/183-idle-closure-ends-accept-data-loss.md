# Bug 183: `accept-data-loss` failed if its server closed the tenant as idle

- **Found by:** the simulation, in 1 of 2,500 seeds. It was not run on separate processes.
- **Symptom:** the command logged the operator's consent, and then failed with the error that asks for that command.
- **Cause:** a failed request had opened the tenant on that server. The command did not count as a use, so 20 s after that request the replica was closed, with the takeover that held the consent.
- **Fix:** the command keeps the replica in use while it runs.
- **Test:** `loss_is_accepted_by_a_server_whose_replica_is_about_to_be_closed_as_idle`.
- **Cost:** none.
