# A relay, an indexer and a watcher. docs/operating/deploying.md says what to put in this folder first.
x-node: &node
  image: ferrybridge:latest
  restart: unless-stopped
  # The owner of this folder, who can read the certificate's key.
  user: "${FERRY_USER:-1000:1000}"
  working_dir: /ferry
  volumes:
    - .:/ferry:ro
    - ./data:/ferry/data
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  ulimits:
    nofile: 16384
  environment:
    FERRY_RELAY_UPSTREAM: "${QUAY_URLS:?list the sequencers' URLs in .env}"
    FERRY_RELAY_KEELCHAIN_URL: "${KEELCHAIN_URL:?name your Keelchain node in .env}"
    FERRY_WATCHER_QUAY_URLS: "${QUAY_URLS}"
    FERRY_WATCHER_KEELCHAIN_URL: "${KEELCHAIN_URL}"

services:
  # Quay's API, for wallets and clients.
  relay:
    <<: *node
    command: relay --config relay.toml
    ports: ["7100:7100"]

  # The web app, the explorer and the history.
  indexer:
    <<: *node
    command: relay --index --config indexer.toml
    ports: ["443:7101"]

  # It challenges false claims. Its /health and /metrics are for this machine alone.
  watcher:
    <<: *node
    command: watcher --config watcher.toml
    ports: ["127.0.0.1:7300:7300"]
