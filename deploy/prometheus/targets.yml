# Your own nodes: each one's `api_listen`, or a watcher's `listen`. Remove the roles that you don't run.
# Only a relay that has a `keelchain_url` counts the vault, so run one if you want VaultShort.
- labels: { role: sequencer }
  targets: ["127.0.0.1:7000"]
- labels: { role: operator }
  targets: ["127.0.0.1:7200"]
- labels: { role: relay }
  targets: ["127.0.0.1:7100"]
- labels: { role: watcher }
  targets: ["127.0.0.1:7300"]
