# Bug 221: a stalled log reader hung requests

- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/administration/blocked_log_pipe_hangs_requests.py`, also with `--standby`.
- **Symptom:** with a full pipe on standard error, an owner never answered a write that took over 200 ms, and `/health`
  stayed 200. Such a standby delayed a failover by 10 s. Nothing was lost.
- **Cause:** workers wrote log lines themselves, some under the tenant's locks.
- **Fix:** `serve` and `store` write their log on a thread of its own. A caller waits up to 5 ms for its line, so a crash
  normally loses none. After a timeout nobody waits until the queue is empty.
- **Test:** `full_pipe_blocks_no_caller_and_keeps_the_queued_lines_in_order`, which fails if a full queue blocks.
- **Fatal errors:** a later model-run check found that their message still blocked the exit, as after a second SIGTERM
  (`blocked_log_pipe_prevents_exit.py`). It now goes through the queue, which has 1 s to drain.
  Its test is `fatal_error_ends_a_server_whose_standard_error_is_full`.
- **Cost:** a thread switch for each line. Lines past 16,384 queued ones are dropped, and a later warning counts them.
  A stalled reader misses a fatal error's message. That of a panic is still written directly.
