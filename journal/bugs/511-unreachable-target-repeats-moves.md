# Bug 511: a server that its peers could not reach asked for tenants in a tight loop

- **Status:** fixed.
- **Found by:** a model-run check of failovers, which logged 3,640 offers in a cluster of two releases.
- **Case:** `tests/cases/replication/unreachable_target_repeats_moves.py`, also with `--previous`.
- **Symptom:** about 3,950 offers and log lines in 10 s, whatever the releases. No tenant moved.
- **Cause:** a source planned a move to a target that it counted as dead, and its group's check dropped the plan at once. The
  target counted each repeated offer as a success, which did not fill its list of incoming tenants.
- **Fix:** a source offers nothing to such a target, and pings it. A target counts a repeated offer as a refusal, which also
  bounds sources of `0059abb1`. The case has 0 and 16 offers.
