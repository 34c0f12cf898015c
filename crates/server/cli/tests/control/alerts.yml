# For `promtool test rules`. Every node of cell 1 dies, and a host of cell 0 falls behind.
rule_files: [../../../../../deploy/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="ironfield", cell="0", instance="a"}', values: 1x10 }
      - { series: 'up{job="ironfield", cell="0", instance="b"}', values: 0x10 }
      - { series: 'up{job="ironfield", cell="1", instance="c"}', values: 1 0x9 }
    alert_rule_test:
      - alertname: IronfieldCellDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: page, cell: "1" }
            exp_annotations: { summary: No node of cell 1 answers }
  - interval: 10s
    input_series:
      - { series: 'ironfield_time_lost_seconds_total{instance="a"}', values: 0+2x60 }
      - { series: 'ironfield_time_lost_seconds_total{instance="b"}', values: 0x20 9x40 }
    alert_rule_test:
      - alertname: IronfieldTurnsLate
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: page, instance: a }
            exp_annotations: { summary: a keeps closing or sending turns late }
