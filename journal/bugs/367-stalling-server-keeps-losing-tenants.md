# Bug 367: a server that stalls keeps causing false failovers

- **Status:** fixed.
- **Found by:** a model-run check of the limits.
- **Case:** `tests/cases/overload/stalling_server_keeps_losing_tenants.py`.
- **Symptom:** standbys took tenants from servers that stalled for up to 300 ms, again and again. Among 600 servers there were 2,634 such failovers.
- **Cause:** each observer learns its margin by itself, and forgets it within seconds. By reading, the rule for a lost rack also ignored that margin, and needed only one of two other hosts to be late by 30 ms, which a new connection can be.
- **Fix:** each server measures its own stalls and reports them in its ping replies. Its takeover timeout is three times the longest that has recurred in the last minute, up to 1 s. A rack has failed only if all of three sampled hosts are unresponsive while another rack answers. See [the design](../stalling-servers.md).
- **Tests:** `reported_stalls_raise_only_the_takeover_timeout_of_their_peer`, `stall_counts_once_it_recurs_and_until_it_leaves_the_history` and `rack_has_failed_only_once_all_sampled_hosts_are_unresponsive` in `pagefill-cluster`.
- **Cost:** 40 wakeups a second on each server. If a stalling server fails silently and alone, its first write waits for up to 1 s.
