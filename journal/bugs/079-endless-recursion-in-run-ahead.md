# Bug 79: a short recursive query made a cold write time out

- **Found by:** a model-run stress check.
- **Cases:** `tests/cases/sql/recursive_query_in_cold_write_times_out.py`.
- **Symptom:** an UPDATE and a query of 19 ancestors took 13 to 30 s in one pipeline, and 1.3 s apart.
- **Cause:** a trace showed that a placeholder's copied row made the recursion endless. Each pass found two
  pages, then used up its step budget, which tripled to 400,000 steps, or 1.5 s.
- **Fix:** a pass ends 8,000 steps after its latest new miss. The growing budget still covers the local work
  before the first miss.
- **Tests:** `trace::tests::pass_ends_soon_after_its_latest_new_miss`.
- **Cost:** misses that more than 8,000 steps separate are fetched in separate rounds.
