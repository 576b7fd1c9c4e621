# Bug 167: a request that had committed was reported as `OVERLOADED`

- **Found by:** a model-run reading of the uses of `Intent::ReadOnly`.
- **Case:** `tests/cases/clients/committed_request_is_reported_as_overloaded.py`.
- **Symptom:** in a transaction that had written, the pipeline `SAVEPOINT a`, a large `SELECT`, `RELEASE a; COMMIT` and
  `close` committed. Its response exceeded the buffer budget, and it got `OVERLOADED`, which means "not applied".
- **Cause:** `classify_requests` describes a new stream, on which that COMMIT ends only the request's own reads.
- **Fix:** `PipelineRequest::may_commit` counts every COMMIT and RELEASE of a request with a baton.
- **Tests:** `slow_clients::dropped_response_of_reads_and_a_commit_has_an_unknown_outcome`.
- **Cost:** such a request now gets `OUTCOME_UNKNOWN` also if its transaction had no write.
