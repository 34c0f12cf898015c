# docs/runbook.md says what to do about each of these. `page` means that players are waiting, or
# will be after one more failure.
groups:
  - name: ironfield
    rules:
      - alert: IronfieldNodeDown
        expr: up{job="ironfield"} == 0
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} does not answer" }

      - alert: IronfieldNodeNotReady
        expr: ironfield_ready == 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is draining, catching up or cut off" }

      - alert: IronfieldGroupsWaiting
        expr: ironfield_groups_recovering > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} has groups that wait for a lost replica" }

      - alert: IronfieldCutOff
        expr: ironfield_edge_threads_in_touch == 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} hears no working host of its cell" }

      - alert: IronfieldGroupsDegraded
        expr: ironfield_groups_degraded > 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} leads groups that are short of a replica" }

      - alert: IronfieldElections
        expr: changes(ironfield_elections_total[15m]) > 3
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} keeps taking over from lost leaders" }

      - alert: IronfieldSlowSaves
        expr: rate(ironfield_commit_seconds_total[5m]) / rate(ironfield_commits_total[5m]) > 0.025
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} takes over 25 ms to save a turn" }

      - alert: IronfieldDiskFilling
        expr: predict_linear(ironfield_disk_free_bytes[30m], 4 * 3600) < 0
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} will fill its disk within four hours" }

      - alert: IronfieldArchiveFailing
        expr: rate(ironfield_archive_failures_total[5m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot archive ended matches" }

      - alert: IronfieldSegmentsMissing
        expr: ironfield_segments_missing > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot repair some of its old turns" }

      - alert: IronfieldCellNearlyFull
        expr: >
          ironfield_cell_clients > 0.8 * ironfield_cell_clients_max
            or ironfield_cell_rooms > 0.8 * ironfield_cell_rooms_max
            or ironfield_cell_busy_ratio > 0.65
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The cell of {{ $labels.instance }} is near what it could carry with a machine down" }

      - alert: IronfieldTurningClientsAway
        expr: rate(ironfield_edge_overloaded_total[2m]) > 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} is full" }

      - alert: IronfieldApiRefusing
        expr: >
          sum(rate(ironfield_api_requests_total{status="503"}[2m]))
            / sum(rate(ironfield_api_requests_total[2m])) > 0.05
        for: 5m
        labels: { severity: page }
        annotations: { summary: "Over 5% of API requests are answered with 503" }

      - alert: IronfieldCertificateExpiring
        expr: ironfield_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: ticket }
        annotations: { summary: "The public certificate of {{ $labels.instance }} has under 14 days left" }

      - alert: IronfieldCertificateExpired
        expr: ironfield_certificate_expiry_timestamp_seconds - time() < 86400
        labels: { severity: page }
        annotations: { summary: "The public certificate of {{ $labels.instance }} has expired, or will within a day" }

      - alert: IronfieldClockSkewed
        expr: abs(ironfield_clock_skew_seconds) > 60
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} and its machine disagree about the time" }

      - alert: IronfieldRegistryDown
        expr: ironfield_registry_up == 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot reach etcd" }
