# Scrapes one cluster. Point `files` at the cluster folder's own prometheus-targets.json, since a copy misses added nodes.
# The alerts' windows and waits are made for these intervals.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: tallowpay
    file_sd_configs:
      - files: [prometheus-targets.json]
