# prometheus --config.file=deploy/prometheus/prometheus.yml
# Both files that this names are found beside it. Add an `alerting:` section for your Alertmanager.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml
  # - wallet-alerts.yml

scrape_configs:
  - job_name: ferry
    file_sd_configs:
      - files: [targets.yml]
  # For `ferry wallet serve`, with the rules above.
  # - job_name: ferry-wallet
  #   authorization: { credentials_file: /path/to/FILE.watch-token }
  #   static_configs: [{ targets: ["127.0.0.1:7830"] }]
