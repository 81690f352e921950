apiVersion: 1
providers:
  - {name: Hearthline, type: file, options: {path: /etc/grafana/provisioning/dashboards}}
