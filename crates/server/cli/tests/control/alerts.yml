# For `promtool test rules`. Trouble begins after a minute, and the pages are counted two minutes later.
# `scripts/pages` does the same with real cells.
rule_files: [../../../../../deploy/alerts.yml]
evaluation_interval: 10s
tests:
  - name: every node of one cell dies
    interval: 10s
    input_series:
      - &up { series: 'up{job="ironfield", cell="0", instance="a"}', values: 1x60 }
      - &host { series: 'ironfield_groups_led{cell="0", instance="a"}', values: 1x60 }
      - &players { series: 'ironfield_edge_players{cell="0", instance="a"}', values: 100x60 }
      - { series: 'up{job="ironfield", cell="0", instance="b"}', values: 0x60 }
      - { series: 'up{job="ironfield", cell="1", instance="c"}', values: 1x6 0x54 }
      - { series: 'ironfield_groups_led{cell="1", instance="c"}', values: 1x6 stale }
    alert_rule_test:
      - alertname: IronfieldCellDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: page, cell: "1" }
            exp_annotations: { summary: No host of cell 1 answers }

  - name: a host falls behind
    interval: 10s
    input_series:
      - { series: 'ironfield_time_lost_seconds_total{instance="a"}', values: 0+2x60 }
      - { series: 'ironfield_time_lost_seconds_total{instance="b"}', values: 0x20 9x40 }
    alert_rule_test:
      - alertname: IronfieldTurnsLate
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: a }
            exp_annotations: { summary: a keeps closing or sending turns late }

  - name: one host's record keeps failing in the bucket, and another's fails for a minute
    interval: 1m
    input_series:
      - { series: 'ironfield_archive_failures_total{instance="a"}', values: 0x20 }
      - { series: 'ironfield_witness_failures_total{instance="a"}', values: 0+30x20 }
      - { series: 'ironfield_witness_failures_total{instance="b"}', values: 0x10 30x10 }
    alert_rule_test:
      - alertname: IronfieldArchiveFailing
        eval_time: 13m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: a }
            exp_annotations: { summary: "a cannot archive ended matches, or record its disk in the bucket" }

  - name: one host's writes to the archive hang with no error, and another's wait for two minutes
    interval: 1m
    input_series:
      - { series: 'ironfield_oldest_upload_wait_seconds{instance="a"}', values: 0+60x10 }
      - { series: 'ironfield_oldest_upload_wait_seconds{instance="b"}', values: 0x4 60 120 0x4 }
    alert_rule_test:
      - alertname: IronfieldUploadsWaiting
        eval_time: 6m30s
        exp_alerts:
          - exp_labels: { severity: ticket, instance: a }
            exp_annotations: { summary: "a has waited over five minutes to archive a result, a save or evidence" }

  - name: stolen time also slows writes and has packets sent again
    interval: 10s
    input_series:
      - *up
      - *host
      - *players
      - &late { series: 'ironfield_edge_player_turns_late_total{cell="0", instance="a", over_ms="75"}', values: 0x6 500+500x30 15500x24 }
      - { series: 'ironfield_stolen_seconds_total{cell="0", instance="a"}', values: 0x6 4+4x54 }
      - { series: 'ironfield_frozen_seconds_total{cell="0", instance="a"}', values: 0x6 1+1x54 }
      - { series: 'ironfield_disk_stalled_seconds_total{cell="0", instance="a"}', values: 0x6 2+2x54 }
      - { series: 'ironfield_peer_packets_total{cell="0", instance="b"}', values: 0+1000x60 }
      - { series: 'ironfield_peer_packets_resent_total{cell="0", instance="b"}', values: 0x6 50+50x54 }
    alert_rule_test:
      - alertname: IronfieldPlayersSuffer
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: page, cell: "0", cause: processor }
            exp_annotations: { summary: "Players of cell 0 are waiting for turns. Cause: processor", nodes: a }

  - name: an incident keeps its one page when the evidence changes, and the page ends
    interval: 10s
    input_series:
      - *up
      - *host
      - *players
      - *late
      - { series: 'ironfield_disk_failing{cell="0", instance="a"}', values: 0x6 1x12 0x42 }
      - { series: 'ironfield_frozen_seconds_total{cell="0", instance="a"}', values: 0x18 1+1x42 }
      - { series: 'ironfield_groups_degraded{cell="0", instance="a"}', values: 0x6 1x54 }
      - { series: 'ironfield_edge_overloaded_total{cell="0", instance="a"}', values: 0x6 1+1x54 }
      - { series: 'ironfield_api_requests_total{cell="0", instance="a", status="503"}', values: 0x6 1+1x54 }
    promql_expr_test:
      - expr: &pages count by (alertname, cause) (ALERTS{severity="page", alertstate="firing"})
        eval_time: 3m
        exp_samples: &disks [{ labels: '{alertname="IronfieldPlayersSuffer", cause="disks"}', value: 1 }]
      - expr: &pages_so_far count by (alertname, cause) (count_over_time(ALERTS{severity="page", alertstate="firing"}[1h]))
        eval_time: 10m
        exp_samples: *disks
      - { expr: *pages, eval_time: 9m, exp_samples: [] }

  - name: late turns page even if nothing explains them
    interval: 10s
    input_series: [*up, *host, *players, *late]
    promql_expr_test:
      - expr: *pages
        eval_time: 3m
        exp_samples: [{ labels: '{alertname="IronfieldPlayersSuffer", cause="unknown"}', value: 1 }]

  - name: a congested uplink delays turns that left on time, though cores are short too
    interval: 10s
    input_series:
      - *up
      - *host
      - *players
      - &minutes { series: 'ironfield_playerminutes_total{cell="0", instance="a"}', values: 0+17x60 }
      - { series: 'ironfield_playerminutes_rough_total{cell="0", instance="a"}', values: 0x6 8+8x54 }
      - { series: 'ironfield_edge_packet_limit{cell="0", instance="a"}', values: 0x6 300x54 }
      - { series: 'ironfield_edge_limited_packet_demand{cell="0", instance="a"}', values: 0x6 1000x54 }
      - { series: 'ironfield_thread_waiting_seconds_total{cell="0", instance="a", thread="edge-0"}', values: 0+8x60 }
    promql_expr_test:
      - expr: *pages
        eval_time: 3m
        exp_samples: [{ labels: '{alertname="IronfieldPlayersSuffer", cause="network"}', value: 1 }]

  - name: all three hosts of a group die, and the fourth knows nothing of it
    interval: 10s
    input_series:
      - *up
      - *host
      - &four { series: 'ironfield_hosts_expected{cell="0", instance="a"}', values: 4x60 }
      - &led { series: 'ironfield_matches_live{cell="0", instance="b", group="g"}', values: 9x6 stale }
      - { series: 'ironfield_matches_standing{cell="0", instance="b", group="g"}', values: 0x6 stale }
    promql_expr_test:
      - expr: *pages
        eval_time: 3m
        exp_samples: &hosts [{ labels: '{alertname="IronfieldPlayersSuffer", cause="hosts"}', value: 1 }]
      - { expr: *pages, eval_time: 10m, exp_samples: *hosts }

  - name: a zone of three hosts dies, and a group plays on and is later disbanded
    interval: 10s
    input_series:
      - *up
      - *host
      - *four
      - *led
      - { series: 'ironfield_matches_standing{cell="0", instance="a", group="g"}', values: 0x30 stale }
      - { series: 'ironfield_matches_live{cell="0", instance="a", group="g"}', values: 9x15 0x14 stale }
    promql_expr_test: &nobody [{ expr: *pages_so_far, eval_time: 10m, exp_samples: [] }]

  - name: a replica that is cut off sees no turns
    interval: 10s
    input_series:
      - *up
      - *host
      - { series: 'ironfield_matches_standing{cell="0", instance="a", group="g"}', values: 0x60 }
      - { series: 'ironfield_matches_standing{cell="0", instance="b", group="g"}', values: 0x6 9x54 }
    promql_expr_test: *nobody

  - name: a failover stalls every player each 10 s
    interval: 10s
    input_series:
      - *up
      - *host
      - *players
      - *minutes
      - { series: 'ironfield_playerminutes_rough_total{cell="0", instance="a"}', values: 0+17x60 }
      - { series: 'ironfield_edge_player_turns_late_total{cell="0", instance="a", over_ms="75"}', values: 0+100x60 }
      - { series: 'ironfield_edge_player_turns_late_total{cell="0", instance="a", over_ms="150"}', values: 0+100x60 }
    promql_expr_test: *nobody

  - name: a machine stalls once, for seconds
    interval: 10s
    input_series:
      - *up
      - *host
      - *players
      - { series: 'ironfield_matches_standing{cell="0", instance="a", group="g"}', values: 0x6 9 0x53 }
      - { series: 'ironfield_edge_player_turns_late_total{cell="0", instance="a", over_ms="2000"}', values: 0x7 100x53 }
    promql_expr_test: *nobody

  - name: one player's line loses a tenth of the node's packets
    interval: 10s
    input_series:
      - *up
      - *host
      - { series: 'ironfield_playerminutes_total{cell="0", instance="a"}', values: 0+0.34x60 }
      - { series: 'ironfield_playerminutes_rough_total{cell="0", instance="a"}', values: 0+0.17x60 }
      - { series: 'ironfield_edge_player_packets_total{cell="0", instance="a"}', values: 0+400x60 }
      - { series: 'ironfield_edge_player_packets_lost_total{cell="0", instance="a"}', values: 0+40x60 }
    promql_expr_test: *nobody

  - name: a round of a tournament ends
    interval: 10s
    input_series:
      - *up
      - *host
      - &leaving { series: 'ironfield_edge_players{cell="0", instance="a"}', values: 100x6 5x54 }
      - { series: 'ironfield_edge_players_silent_total{cell="0", instance="a"}', values: 0x6 15x54 }
    promql_expr_test: *nobody

  - name: nearly every player falls silent
    interval: 10s
    input_series:
      - *up
      - *host
      - *leaving
      - { series: 'ironfield_edge_players_silent_total{cell="0", instance="a"}', values: 0x6 95x54 }
    promql_expr_test:
      - expr: *pages
        eval_time: 3m
        exp_samples: [{ labels: '{alertname="IronfieldPlayersSuffer", cause="network"}', value: 1 }]
