global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: hearthline
    # List every coordinator and storage node of one pool. With TLS, add `scheme: https`.
    static_configs:
      - targets: ["coordinator:7400", "storage:7500"]
