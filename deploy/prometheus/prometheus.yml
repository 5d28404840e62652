# One target for each process, at the address that its --metrics flag gives.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: ferry
    static_configs:
      - targets: ["127.0.0.1:9400"]
        labels: { process: port.node0 }
      - targets: ["127.0.0.1:9401"]
        labels: { process: port.gateway0 }
      - targets: ["127.0.0.1:9402"]
        labels: { process: port.relay-0 }
