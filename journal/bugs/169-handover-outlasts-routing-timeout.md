# Bug 169: a request that waited out a long handover failed with `UNAVAILABLE`

- **Found by:** a model-run reading of the fix of bug 130.
- **Case:** `tests/cases/replication/request_fails_after_long_handover.py`.
- **Symptom:** a new transaction waited for a handover, which waited for three queued transactions and a slow store. The
  successor was then ready, but the request failed with `no server took a request`.
- **Cause:** the time for which the old owner held the request counted toward the 15 s of `ROUTING_TIMEOUT`.
- **Fix:** a call that ends in a redirect to a later epoch does not count, up to 60 s in all. The same holds for a long
  read that loses its owner; that path has a test in virtual time, and no case.
- **Tests:** `transaction_that_waits_out_a_long_handover_runs_on_the_successor` and
  `long_read_that_loses_its_owner_runs_on_the_successor` in `crates/pagefill-cluster/tests/handover.rs`.
- **Not bugs:**
  - `MOVE_TIMEOUT` restarts for as long as the owner reports the move as planned. A WebSocket's drain begins after the
    server's handovers, and answers every request that it has accepted.
  - SIGTERM on all three servers took 15.1 to 15.3 s under load, and under 1 s without. Each server finishes its requests,
    which wait their `ROUTING_TIMEOUT` for another server and get `UNAVAILABLE`. All exited with status 0.
- **Cost:** a request that meets several changes of owner can take longer to fail.
