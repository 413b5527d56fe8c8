# Scrapes one cluster. Copy the cluster folder's prometheus-targets.json beside this file.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: tallowpay
    file_sd_configs:
      - files: [prometheus-targets.json]
