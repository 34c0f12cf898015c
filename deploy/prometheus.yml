global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: ironfield
    scheme: https
    authorization:
      credentials_file: api-key # ironfield keys show DIR --scope read-only > api-key
    tls_config:
      ca_file: trust.pem
      server_name: node.ironfield.invalid # Every node's certificate bears this name.
    static_configs:
      - targets: [10.0.0.1:7000, 10.0.0.2:7000, 10.0.0.3:7000]
        labels: { cell: "0" } # Give each cell an entry of its own.
