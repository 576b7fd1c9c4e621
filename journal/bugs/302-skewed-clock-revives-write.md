# Bug 302: a skewed clock let a settled write commit

- **Status:** fixed.
- **Found by:** a model-run check of suspected bugs.
- **Symptom:** a delayed copy committed after `OUTCOME_UNKNOWN` and a read, if the client's clock was 10 s ahead, or the store's `Date` for the owner had stepped back.
- **Cause:** a client's first deadline came from its wall clock. An owner believed any confirmed step of the store's clock.
- **Fix:** a client uses only the store's time from a response, and its monotonic clock. Reads return that time too. For 10 minutes, deadlines disregard a step back as far as the host's wall clock contradicts it. The later of the two clocks alone would refuse every write on a host whose clock is ahead.
- **Test:** `tests/cases/clients/skewed_clock_commits_write_after_read.py`, in both variants, the tests of both clocks, and the planted bug `ClientClockAhead`.
- **Cost:** one round trip if a client's first request to a cluster is a write. If the store's clock steps back for all servers by more than a client's timeout, its writes are refused for up to 10 minutes.
