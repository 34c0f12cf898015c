# docs/runbook.md has a remedy under each alert's name. `page` means that players suffer, or
# will after one more failure. Every target needs the label `cell`, and a scrape every 10 s.
groups:
  # These are evaluated in order, and lead up to the one page for whatever players feel.
  - name: ironfield-players
    interval: 10s
    rules:
      - record: cell:ironfield_hosts:missing
        expr: max by (cell) (ironfield_hosts_expected) - count by (cell) (ironfield_hosts_expected)

      # A group whose three hosts are all gone reports nothing, so its last count is carried forward.
      - record: group:ironfield_matches:live
        expr: >
          max by (cell, group) (max_over_time(ironfield_matches_live[1m]))
            or group:ironfield_matches:live and on (cell) cell:ironfield_hosts:missing >= 3

      - record: cell:ironfield_matches:standing
        expr: >
          sum by (cell) (
            min by (cell, group) (ironfield_matches_standing)
              or group:ironfield_matches:live and on (cell) cell:ironfield_hosts:missing >= 3)

      # The share of their time that a node's players wait for late turns, at the least. A failover
      # makes one turn late, and stays under 0.01.
      - record: instance:ironfield_players:waiting
        expr: >
          sum by (cell, instance) (
            0.075 * rate(ironfield_edge_player_turns_late_total{over_ms=~"75|150"}[30s])
              or 0.35 * rate(ironfield_edge_player_turns_late_total{over_ms="500"}[30s])
              or 1.5 * rate(ironfield_edge_player_turns_late_total{over_ms="2000"}[30s]))
            / sum by (cell, instance) (max_over_time(ironfield_edge_players[1m]) > 0)

      - record: instance:ironfield_player_packets:lost
        expr: >
          sum by (cell, instance) (rate(ironfield_edge_player_packets_lost_total[30s]))
            / (sum by (cell, instance) (rate(ironfield_edge_player_packets_total[30s])) > 0)

      # Nodes whose turns leave on time, and then do not get through to many of their players.
      - record: instance:ironfield_players:hindered
        expr: >
          instance:ironfield_player_packets:lost > 0.05
            or max by (cell, instance) (1 - (ironfield_edge_packet_limit > 0) / ironfield_edge_limited_packet_demand) > 0.05

      # Most players have fallen silent at once. They can report no stall until they are back.
      - record: cell:ironfield_players:vanished
        expr: >
          (sum by (cell) (increase(ironfield_edge_players_silent_total[5m])) >= 10)
              / sum by (cell) (max_over_time(ironfield_edge_players[5m])) > 0.5
            and sum by (cell) (ironfield_edge_players) < 0.25 * max_over_time(sum by (cell) (ironfield_edge_players)[5m:10s])

      - record: cell:ironfield_players:suffering
        expr: >
          group by (cell) (
            cell:ironfield_matches:standing > 0
              or instance:ironfield_players:waiting > 0.02
              or cell:ironfield_players:vanished
              or instance:ironfield_players:hindered and on (cell)
                sum by (cell) (increase(ironfield_playerminutes_rough_total[90s])) >= 10
                  > 0.1 * sum by (cell) (increase(ironfield_playerminutes_total[90s])))

      # The evidence for each cause is a share of time or of packets, so the largest can be taken.
      # Plain facts count 1 or 2, and mere hints about 0.01.
      - record: instance:ironfield_trouble:share
        labels: { cause: processor }
        expr: >
          max by (cell, instance) (
            rate(ironfield_thread_waiting_seconds_total[30s]) + rate(ironfield_thread_running_seconds_total[30s]) > 0.9
              or rate(ironfield_thread_waiting_seconds_total[30s]) > 0.2
              or rate(ironfield_stolen_seconds_total[30s]) > 0.2 > rate(ironfield_frozen_seconds_total[30s])
              or rate(ironfield_frozen_seconds_total[30s]) > 0.015)

      # A write also takes long while its thread does not run.
      - record: instance:ironfield_trouble:share
        labels: { cause: disks }
        expr: >
          max by (cell, instance) (
            clamp_max(ironfield_disk_failing > 0, 1)
              or rate(ironfield_disk_stalled_seconds_total[30s]) - rate(ironfield_frozen_seconds_total[30s]) > 0.015)

      # It is plain if running hosts do not hear each other, or if players suffer though their turns leave on time.
      - record: instance:ironfield_trouble:share
        labels: { cause: network }
        expr: >
          group by (cell, instance) (
              max_over_time(ironfield_hosts_heard[30s]) < on (cell) group_left
                count by (cell) (ironfield_hosts_heard and min_over_time(up[30s]) == 1))
            or group by (cell, instance) (
              (instance:ironfield_players:hindered or ironfield_edge_players and on (cell) cell:ironfield_players:vanished)
                and on (cell) cell:ironfield_players:suffering
                unless on (cell) (instance:ironfield_players:waiting > 0.02 or cell:ironfield_matches:standing > 0))
            or max by (cell, instance) (
              rate(ironfield_peer_packets_resent_total[30s]) / rate(ironfield_peer_packets_total[30s]) > 0.02
                or instance:ironfield_players:hindered and on (cell, instance) ironfield_edge_players >= 10)
            or group by (cell, instance) (
              rate(ironfield_suspicions_total[30s]) > 0 or rate(ironfield_edge_relays_sought_total[30s]) > 0) / 100

      # One missing host stops nothing, unless another has restarted and waits to hear from it.
      - record: instance:ironfield_trouble:share
        labels: { cause: hosts }
        expr: >
          2 * group by (cell) (
              cell:ironfield_matches:standing > 0 and on (cell) (
                cell:ironfield_hosts:missing >= 2 or ironfield_groups_recovering > 0 or ironfield_rooms_on_hold > 0))
            or 0.012 * group by (cell) (changes(up{job="ironfield"}[1m]) > 0 or resets(ironfield_peer_packets_total[1m]) > 0)

      - record: cell:ironfield_trouble:share
        expr: max by (cell, cause) (instance:ironfield_trouble:share)

      # It fires once players have suffered for 50 s of the last 90, and ends two minutes after they
      # last did. Meanwhile it keeps its cause, because another label would page again.
      - alert: IronfieldPlayersSuffer
        expr: >
          group by (cell, cause) (ALERTS{alertname="IronfieldPlayersSuffer"})
              and on (cell) count_over_time(cell:ironfield_players:suffering[2m])
            or on (cell) (
              topk by (cell) (1,
                sum_over_time(cell:ironfield_trouble:share[45s])
                  or label_replace(0 * cell:ironfield_players:suffering, "cause", "unknown", "", ""))
              and on (cell) cell:ironfield_players:suffering
              and on (cell) count_over_time(cell:ironfield_players:suffering[85s]) >= 5
              and on (cell) ironfield_groups_led)
        labels: { severity: page }
        annotations:
          summary: "Players of cell {{ $labels.cell }} are waiting for turns. Cause: {{ $labels.cause }}"
          nodes: >-
            {{ $suspects := printf "instance:ironfield_trouble:share{cell=%q, cause=%q}" $labels.cell $labels.cause }}
            {{- if eq $labels.cause "hosts" }}{{ $suspects = printf "up{job='ironfield', cell=%q} == 0" $labels.cell }}{{ end }}
            {{- range $at, $it := query $suspects | sortByLabel "instance" }}{{ if $at }} {{ end }}{{ $it.Labels.instance }}{{ end }}

      # Each of the other pages says what that one cannot, and gives way to it.

      # Only hosts can tell that matches stand still.
      - alert: IronfieldCellDown
        expr: >
          (group by (cell) (up{job="ironfield"}) unless on (cell) ironfield_groups_led or absent(up{job="ironfield"}))
            unless on (cell) ALERTS{alertname="IronfieldPlayersSuffer"}
        for: 30s
        labels: { severity: page }
        annotations: { summary: "No host of cell {{ $labels.cell }} answers" }

      - alert: IronfieldGroupsDegraded
        expr: sum by (cell) (ironfield_groups_degraded) > 0 unless on (cell) ALERTS{alertname="IronfieldPlayersSuffer"}
        for: 5m
        labels: { severity: page }
        annotations: { summary: "One more failure would stop matches of cell {{ $labels.cell }}" }

      - alert: IronfieldTurningClientsAway
        expr: >
          sum by (cell) (rate(ironfield_edge_overloaded_total[2m])) > 0
            unless on (cell) ALERTS{alertname="IronfieldPlayersSuffer"}
        for: 5m
        labels: { severity: page }
        annotations: { summary: "Edges of cell {{ $labels.cell }} are full" }

      - alert: IronfieldApiRefusing
        expr: >
          sum(rate(ironfield_api_requests_total{status="503"}[2m])) / sum(rate(ironfield_api_requests_total[2m])) > 0.05
            unless on () ALERTS{alertname=~"IronfieldPlayersSuffer|IronfieldCellDown|IronfieldTurningClientsAway", alertstate="firing"}
        for: 5m
        labels: { severity: page }
        annotations: { summary: "Over 5% of API requests are answered with 503" }

      - alert: IronfieldCertificateExpired
        expr: count(ironfield_certificate_expiry_timestamp_seconds - time() < 86400)
        labels: { severity: page }
        annotations: { summary: "The public certificate of {{ $value }} node(s) has expired, or will within a day" }

  - name: ironfield-tickets
    rules:
      # A cell replaces a dead node by itself, and removes it after 15 minutes.
      - alert: IronfieldNodeDown
        expr: up{job="ironfield"} == 0
        for: 20m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} does not answer" }

      - alert: IronfieldPlayRough
        expr: >
          sum by (cell) (rate(ironfield_playerminutes_rough_by_servers_total[10m]))
            / sum by (cell) (rate(ironfield_playerminutes_total[10m])) > 0.05
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "The servers of cell {{ $labels.cell }} cause a stall in over 5% of player-minutes" }

      - alert: IronfieldTurnsLate
        expr: rate(ironfield_time_lost_seconds_total[1m]) > 0.05 or rate(ironfield_edge_turns_overdue_total[1m]) > 10
        for: 3m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} keeps closing or sending turns late" }

      - alert: IronfieldNodeNotReady
        expr: ironfield_ready == 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is draining, catching up or cut off" }

      - alert: IronfieldGroupsWaiting
        expr: ironfield_groups_recovering > 0
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has groups that wait for a lost replica" }

      - alert: IronfieldCutOff
        expr: ironfield_edge_threads_in_touch == 0
        for: 30s
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} hears no working host of its cell" }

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
        expr: rate(ironfield_archive_failures_total[5m]) > 0 or rate(ironfield_witness_failures_total[5m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot archive ended matches, or record its disk in the bucket" }

      - alert: IronfieldUploadsWaiting
        expr: ironfield_oldest_upload_wait_seconds > 300
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has waited over five minutes to archive a result, a save or evidence" }

      - alert: IronfieldLiveCopiesBehind
        expr: ironfield_oldest_live_copy_wait_seconds > 300
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is over five minutes behind in copying live matches to the store" }

      - alert: IronfieldExpiryFailing
        expr: increase(ironfield_archive_expiry_failures_total[1d]) > 1.5
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot delete matches that have expired" }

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

      - alert: IronfieldCertificateExpiring
        expr: ironfield_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: ticket }
        annotations: { summary: "The public certificate of {{ $labels.instance }} has under 14 days left" }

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
