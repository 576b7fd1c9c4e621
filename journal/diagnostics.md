# Diagnostics

[`deploy/alerts.yml`](../deploy/alerts.yml) has the metrics that need an alert. The details here help to find a cause.

## Metrics

Only `refused_client_requests_total` has a series for each tenant.

| Metric, after `pagefill_` | Meaning or warning sign |
|---|---|
| `failover_seconds` | Any count without a known failure. It measures until writes are acknowledged again, and `cause` is `bucket_lease` if two members were lost |
| `revoked_writes_total`, `abandoned_transactions_total` | Work of a silent server or client that was ended |
| `repair_queue_seconds` | Takeovers and group changes that wait for CPU |
| `planned_moves_total` | A count that keeps rising after the fleet has settled |
| `working_set_sent_bytes_total` | What new standbys have copied from this server |
| `queue_delay_seconds` | Waits by `limit`: `runtime` for short requests, `cores` for long SQL, `threads` or `cold_threads`. It omits requests that did not wait |
| `refused_requests_total` | [Overload](../docs/operations.md#overload), by `scope` (`tenant` or `server`) and `limit`: `runtime`, `cores`, `cpu_quota`, `requests`, `cold_requests`, `store_bandwidth` or `owner_lookups` |
| `missed_deadlines_total` | Requests that were dropped at their deadline, or after their client had left |
| `page_wait_seconds`, `missed_pages_total` | Queries that wait for the store |
| `cancelled_misses_total` | Queued page reads that no request waited for any more |
| `prediction_read_bytes_total`, `prediction_used_bytes_total` | A large difference: [predicted](../docs/architecture.md#the-profile) statements are not sent |
| `majority_lease_lapses_total` | A steady rate: the store takes over 200 ms, so reads after a server's loss wait for it |
| `client_suspicions_total` | A steady rate with `outcome` `false` or `false_after_work`: [clients' pings are late](early-hedges.md), although the owners are alive |
| `reads_without_lease_total` | A steady rate: peers are slow, so reads ask the bucket |
| `store_requests_total`, `store_throttled_total`, `store_timeouts_total`, `store_window_bytes` | The store's health and bill, by priority |

## Logs

A slow request is logged at most once in 5 s for each tenant. `--log info,pagefill_cluster::request_log=debug` logs every request. `pagefill_sqlite=trace,pagefill_store::request=trace` logs each pass of run-ahead and each call to the store. `pagefill_cluster::shipping=debug` logs each log record's size and the time that the store took.

```
slow request tenant=acme role="follower" total_ms=125.9 before_sql_ms=66.7 sql_ms=1.5 run_ahead_ms=0.1 page_wait_count=1 page_wait_ms=57.7 gate_ms=0.0
```

| Field | Time spent |
|---|---|
| `before_sql_ms` | Opening the tenant and asking the group or the log. On a follower it includes the run, and the page waits, that overlap that |
| `sql_ms` | In SQLite, and waiting for a thread or the write lock |
| `page_wait_ms` | In `page_wait_count` serial waits for pages |
| `gate_ms` | Waiting for a commit or a lease |

## Thresholds

- A server is slow if, for 2 s, its disk reads take over 100 ms, its syncs take over 200 ms although it writes under 20 MB/s, or it is denied its CPU. It then reports `draining`.
- A dead server stays listed as `unreachable` for at least 15 minutes.
- A second server with the same `--node-id` refuses to start. If the first was frozen at that time, it exits when it resumes.
- Of the requests that run SQL at once, 96 of a tenant and 576 on a server may block on a missing page. Requests for which run-ahead predicts no miss have 16 and 96 more.
- A witness takes over a `replicated` tenant without waiting for a request.
- With a standby cache of 0%, a miss reads about 1 MB. From 1 to 99%, the cache takes only small tables and indexes, and what the tenant has read.
- Temporary files take 0.1% of their size in memory. A restore in place, fork or undeletion uses `TMPDIR` to replay over 16 MiB of commits.
- Each server sends 7 reads and 0.7 listings a second for its leases, and up to 2 HEAD requests for its idle connections.
- Measured on `0fdca77` or earlier, and not since: a first answer that needed missing pages sent about 9 reads within 300 ms, and a failover read about 50 kB for each tenant at once. A fill transferred about half of the database's size, in about 16 reads a second for each MB/s with 10 to 20 servers, and 37 with hundreds. Recovery from overload was [tested](hot-key-figures.md#repeated-losses-on-one-machine) only down to a bucket-wide limit of about two reads a second for each tenant.
- The sizing rules assume about 12 ms of CPU over all servers for a first answer, and fills at 80 to 90% of the spare bandwidth. A server in a cluster of 600 needs about 2,900 file descriptors.
