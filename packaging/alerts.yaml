# Prometheus alert rules. They expect the scrape job to be named "rondo".
groups:
  - name: rondo
    rules:
      - alert: RondoNodeDown
        expr: up{job="rondo"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Its ranges tolerate no further failure."
      - alert: RondoNodeUnhealthy
        expr: rondo_healthy == 0 unless rondo_remaining_moves > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses clients, or does not vote on all its ranges. Run 'rondo admin status'."
      - alert: RondoRequestsFailing
        expr: sum by (event) (rate(rondo_events_total{event=~"request_(unavailable|timed_out|overloaded)"}[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Requests end in {{ $labels.event }}."
      - alert: RondoReplicasDiffer
        expr: rondo_replica_differences_total > 0
        labels: {severity: critical}
        annotations:
          summary: "The rows on {{ $labels.instance }} differ from another replica's. Its log names the token."
      - alert: RondoWritesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(rondo_request_duration_seconds_bucket{kind="write"}[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of write latency is above 100 ms."
      - alert: RondoFastPathShareLow
        expr: sum(rate(rondo_transactions_total{path="fast"}[5m])) / sum(rate(rondo_transactions_total[5m])) < 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Under 80% of writes commit in one round trip. Look for hot partitions."
      - alert: RondoReplicaLagging
        expr: rondo_lagging_ranges > 0 and rondo_remaining_moves == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been catching up for 30 minutes."
      - alert: RondoRingChangeStalled
        expr: max(rondo_remaining_moves) > 0 and max(changes(rondo_remaining_moves[30m])) == 0
        labels: {severity: warning}
        annotations:
          summary: "No range has finished moving for 30 minutes. Run 'rondo admin status'."
      - alert: RondoClockOffset
        expr: abs(rondo_clock_offset_seconds) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is off by {{ $value | humanizeDuration }}."
      - alert: RondoClusterTimeLag
        expr: min by (job) (rondo_cluster_time_lag_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Cluster time is {{ $value | humanizeDuration }} behind the wall clocks. If they are right, see 'rondo admin step-clock'."
      - alert: RondoJournalSyncSlow
        # Both counters stop while a sync hangs.
        expr: >-
          rate(rondo_journal_sync_micros_total[2m]) / rate(rondo_journal_syncs_total[2m]) > 20000
          or rondo_journal_pending_sync_micros > 1000000
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A journal sync on {{ $labels.instance }} takes over 20 ms."
      - alert: RondoCertificateExpiry
        expr: rondo_certificate_expiry_timestamp_seconds - time() < 28 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}. See docs/security.md."
      - alert: RondoClientConnections
        expr: rondo_client_connections > 0.9 * rondo_max_client_connections
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is near max_client_connections."
      - alert: RondoArchiveLag
        expr: max by (job) (rondo_archive_lag_seconds) > 120
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The archive cannot restore the last {{ $value | humanizeDuration }}. Run 'rondo admin archive status'."
      - alert: RondoArchiveGap
        expr: max by (job) (rondo_archive_gaps + rondo_archive_unreadable_objects) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The archive has a gap or an unreadable object. Run 'rondo admin archive status'."
      - alert: RondoArchiveFailing
        expr: rondo_archive_failing_tasks > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write the archive. Run 'rondo admin archive status'."
