# prometheus --config.file=deploy/prometheus/prometheus.yml
# Both files that this names are found beside it. Add an `alerting:` section for your Alertmanager.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: ferry
    file_sd_configs:
      - files: [targets.yml]
