# A trial pool on one machine: `docker compose up`. The pool's dashboard is at localhost:7400, and
# Grafana at localhost:3000. Each container mounts only the secrets of its own role. To admit
# workers from other machines, give `init` public https URLs (docs/deployment.md).
name: hearthline

x-server: &server
  build: {context: ../.., dockerfile: examples/docker/Dockerfile, target: server}
  depends_on: &after-init {init: {condition: service_completed_successfully}}
  restart: unless-stopped
  ulimits: {nofile: 262144}

x-client: &client
  build: &full-image {context: ../.., dockerfile: examples/docker/Dockerfile, target: full}
  depends_on: *after-init
  restart: unless-stopped

x-validator: &validator
  <<: *client
  command: validator http://coordinator:7400 --directory /data

services:
  init:  # mount your corpus here, and change --model and --data
    build: *full-image
    entrypoint: [sh, -ec]
    command:
      - |
        test -e /pool/genesis.json || hearthline init /pool --model tiny --validators 3 \
          --data /usr/local/lib/python3.12/pydoc_data/topics.py --held-out-percent 50 \
          --set commit_window_ms=30000 --set reveal_window_ms=10000 \
          --coordinators http://coordinator:7400 --storage http://storage:7500 --allow-cleartext
        hearthline pool storage-files /pool storage-0 /storage-pool
    volumes: ["pool:/pool", "storage:/storage-pool"]

  coordinator:
    <<: *server
    command: coordinator /pool coordinator-0
    volumes: ["pool:/pool"]
    ports: ["127.0.0.1:7400:7400"]
  storage:
    <<: *server
    command: storage /storage-pool storage-0
    volumes: ["storage:/storage-pool"]

  validator-0:
    <<: *validator
    volumes: [{type: volume, source: pool, target: /data, volume: {subpath: nodes/validator-0}}]
  validator-1:
    <<: *validator
    volumes: [{type: volume, source: pool, target: /data, volume: {subpath: nodes/validator-1}}]
  validator-2:
    <<: *validator
    volumes: [{type: volume, source: pool, target: /data, volume: {subpath: nodes/validator-2}}]
  reference-0:
    <<: *client
    command: worker http://coordinator:7400 --directory /data
    volumes: [{type: volume, source: pool, target: /data, volume: {subpath: nodes/reference-0}}]

  prometheus:
    image: prom/prometheus:v3.5.0
    volumes: ["../monitoring:/etc/prometheus:ro"]
  grafana:
    image: grafana/grafana:12.1.0
    volumes: ["../monitoring/grafana:/etc/grafana/provisioning:ro"]
    ports: ["127.0.0.1:3000:3000"]

volumes:
  pool:
  storage:
