# Scrapes a cluster. Any read token will do: coppice token create --repo NAME --read > coppice.token
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - alerts.yaml
scrape_configs:
  - job_name: coppice
    # scheme: https
    authorization:
      credentials_file: coppice.token
    static_configs:
      - targets: ["git1.example.com:7400", "git2.example.com:7400", "git3.example.com:7400"]
