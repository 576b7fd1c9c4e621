# Prometheus alert rules. journal/diagnostics.md explains further metrics.
groups:
  - name: pagefill
    rules:
      - alert: PagefillTenantUnavailable
        expr: pagefill_unavailable_tenants > 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "Tenants wait for the store or for lost servers. The log of {{ $labels.instance }} names them."
      - alert: PagefillDataLossAccepted
        expr: increase(pagefill_accepted_data_losses_total[10m]) > 0
        labels:
          severity: critical
        annotations:
          summary: "An operator has given up commits of a replicated tenant on {{ $labels.instance }}."
      - alert: PagefillBucketBehind
        expr: pagefill_bucket_lag_seconds > 20
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "Commits on {{ $labels.instance }} have waited over 20 s for the bucket."
      - alert: PagefillCorruptData
        expr: increase(pagefill_corrupt_reads_total[10m]) + increase(pagefill_damaged_local_pages_total[10m]) > 0
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has read data with a wrong checksum from the store or its disk."
      - alert: PagefillWriteAheadLogFailing
        expr: increase(pagefill_wal_failures_total[10m]) > 0
        labels:
          severity: warning
        annotations:
          summary: "The write-ahead log of {{ $labels.instance }} fails, so replicated commits wait for the bucket."
      - alert: PagefillServerUnreachable
        expr: max(pagefill_unreachable_peers) > 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "A registered server does not answer. `pagefill status` names it."
      - alert: PagefillGroupDegraded
        expr: pagefill_degraded_groups > 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "Tenants of {{ $labels.instance }} lack a standby, a witness or a third rack."
      - alert: PagefillServerSlow
        expr: pagefill_slow_server > 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has a slow disk or CPU, and has handed its tenants over."
      - alert: PagefillSlowFailover
        expr: sum(increase(pagefill_failover_seconds_count[10m])) > sum(increase(pagefill_failover_seconds_bucket{le="0.5"}[10m]))
        labels:
          severity: warning
        annotations:
          summary: "A failover has held writes back for over 0.5 s."
      - alert: PagefillRequestsRefused
        expr: sum by (instance) (rate(pagefill_refused_requests_total[5m])) > 1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} refuses requests. The label `limit` of the metric names the cause."
      - alert: PagefillStoreThrottling
        expr: sum(rate(pagefill_store_throttled_total[5m])) + sum(rate(pagefill_store_timeouts_total[5m])) > 1
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "The object store throttles requests or does not answer them."
      - alert: PagefillMaintenanceFailing
        expr: increase(pagefill_compaction_failures_total[30m]) + increase(pagefill_collection_failures_total[30m]) > 0
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: "Compaction or collection keeps failing on {{ $labels.instance }}."
      - alert: PagefillFillStalled
        expr: pagefill_missing_pages > 0 and delta(pagefill_missing_pages[30m]) >= 0
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "The fill on {{ $labels.instance }} is paused or makes no progress."
