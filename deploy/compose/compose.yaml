# Five nodes on one machine, for development. See docs/deploy.md.
#
#   docker compose run --rm found     # once
#   docker compose up --wait
name: holdfast

x-image: &image holdfast:0.5.0

x-node: &node
  image: *image
  # A seal is named after its data directory, so each node's has a path of its own.
  # With the --listen flags, a node starts even if its name does not resolve yet.
  entrypoint:
    - sh
    - -c
    - >-
      exec holdfast serve --cluster /etc/cluster.toml --name "$$0" --data "/var/lib/holdfast/$$0" --seal-dir /run/holdfast
      --key-file /etc/holdfast/key --password-file /etc/holdfast/password
      --listen-peer :7100 --listen-client :6379 --listen-http :7200 "$$@"
  environment:
    HOLDFAST_CLUSTER: /etc/cluster.toml
    HOLDFAST_PASSWORD_FILE: /etc/holdfast/password
  healthcheck:
    test: [CMD, wget, -qO-, "http://127.0.0.1:7200/readyz"]
    interval: 2s
    start_period: 1m
  read_only: true
  cap_drop: [ALL]
  restart: unless-stopped
  stop_grace_period: 20s

x-mounts:
  - &file ./cluster.toml:/etc/cluster.toml:ro,z
  - &secrets secrets:/etc/holdfast:ro
  - &seals seals:/run/holdfast

services:
  n0:
    <<: *node
    command: [n0]
    ports: ["127.0.0.1:6379:6379", "127.0.0.1:7200:7200"]
    volumes: [*file, *secrets, *seals, "n0:/var/lib/holdfast"]
  n1:
    <<: *node
    command: [n1]
    ports: ["127.0.0.1:6380:6379", "127.0.0.1:7201:7200"]
    volumes: [*file, *secrets, *seals, "n1:/var/lib/holdfast"]
  n2:
    <<: *node
    command: [n2]
    ports: ["127.0.0.1:6381:6379", "127.0.0.1:7202:7200"]
    volumes: [*file, *secrets, *seals, "n2:/var/lib/holdfast"]
  n3:
    <<: *node
    command: [n3]
    ports: ["127.0.0.1:6382:6379", "127.0.0.1:7203:7200"]
    volumes: [*file, *secrets, *seals, "n3:/var/lib/holdfast"]
  n4:
    <<: *node
    command: [n4]
    ports: ["127.0.0.1:6383:6379", "127.0.0.1:7204:7200"]
    volumes: [*file, *secrets, *seals, "n4:/var/lib/holdfast"]

  # Its profile keeps `up` from running this, since a lost volume must never be given to init again.
  found:
    image: *image
    profiles: [found]
    network_mode: none
    user: "0"
    entrypoint:
      - sh
      - -ec
      - |
        if [ -n "$$(find /etc/holdfast /volumes/* -mindepth 1 -maxdepth 1)" ]; then
          echo "This cluster has been founded. A node that has lost its volume rebuilds by itself." >&2
          exit 1
        fi
        holdfast keygen --out /etc/holdfast/key
        holdfast passgen --out /etc/holdfast/password >/dev/null
        for name in n0 n1 n2 n3 n4; do
          holdfast init --cluster /etc/cluster.toml --name $$name --data /volumes/$$name/$$name
        done
        chown -R 65532:65532 /etc/holdfast /volumes/*
    volumes: [*file, "secrets:/etc/holdfast", "n0:/volumes/n0", "n1:/volumes/n1", "n2:/volumes/n2", "n3:/volumes/n3", "n4:/volumes/n4"]

volumes:
  n0:
  n1:
  n2:
  n3:
  n4:
  secrets:
  # This memory lasts while any node runs, so a container's restart does not count as a reboot.
  seals:
    driver_opts: {type: tmpfs, device: tmpfs, o: "size=16m,uid=65532,gid=65532,mode=0700"}
