# Bug 300: a Knex write committed after the read that settled it

- **Status:** fixed.
- **Found by:** a model-run check of the drivers.
- **Symptom:** the proxy was killed during packet loss. Knex reported `OUTCOME_UNKNOWN` at once, and TCP delivered the proxy's copy after the application's read and retry.
- **Cause:** Knex sent no key and no deadline, and waited for nothing.
- **Fix:** each request that can commit has a timed key, which Knex settles. In a transaction through the proxy, which replays under keys of its own, it has `Pagefill-Deadline` instead, and Knex waits that out.
- **Test:** `tests/cases/clients/knex_unknown_outcome_commits_after_read.py`, and `tests/clients/javascript/knex-faults.ts`.
- **Cost:** a write that follows 60 s without one first asks for the store's time. A `COMMIT` whose proxy dies fails 5 s after `timeoutMs`.
- **Why that wait stays:** Knex reaches only its proxy. While that is down nothing can be settled, and a driver behind a dead proxy waits as long. A restarted proxy does not have the old one's keys, of which a replay makes several. Taking the write lock through it would prove that the old stream has ended, but not that the old process has, which could still replay. A short deadline for each `COMMIT` would fail those that span a slow failover. Renewing a short deadline through the proxy would need a new exchange between Knex, the proxy and the owner, in which a mistake lets a commit follow the report of its failure. These options were judged by reading. `knex_commit_ignores_restarted_proxy.py` is an expected failure.
