# A cluster on one machine. See "Containers" in docs/operations.md.
name: tessera

x-environment: &environment
  TESSERA_COORDINATORS: coordinator1:7000,coordinator2:7000,coordinator3:7000
  TESSERA_CREDENTIALS: /etc/tessera/cluster.pem
  TESSERA_LISTEN: 0.0.0.0:7000
  TESSERA_METRICS_LISTEN: 0.0.0.0:7001
  TESSERA_JAVA_OPTS: -Xmx512m

x-node: &node
  image: tessera:local
  pull_policy: never
  environment: *environment
  restart: unless-stopped
  stop_grace_period: 1m
  volumes: [credentials:/etc/tessera:ro]
  depends_on:
    credentials:
      condition: service_completed_successfully

services:
  credentials:
    image: tessera:local
    pull_policy: never
    build:
      context: .
      dockerfile: Containerfile
    entrypoint: [sh, -c, test -e /etc/tessera/cluster.pem || tessera credentials create /etc/tessera/cluster.pem]
    volumes: [credentials:/etc/tessera]

  # Only the gateway mounts this volume. Back it up: see docs/encryption.md.
  master-keys:
    image: tessera:local
    pull_policy: never
    entrypoint: [sh, -c, test -e /var/lib/tessera/master-keys || tessera master-key create /var/lib/tessera/master-keys]
    volumes: [master-keys:/var/lib/tessera]
    depends_on:
      credentials:
        condition: service_completed_successfully

  coordinator1:
    <<: *node
    command: coordinator --advertise=coordinator1:7000 --data-dir=/var/lib/tessera/data
    volumes: [credentials:/etc/tessera:ro, coordinator1:/var/lib/tessera]
  coordinator2:
    <<: *node
    command: coordinator --advertise=coordinator2:7000 --data-dir=/var/lib/tessera/data
    volumes: [credentials:/etc/tessera:ro, coordinator2:/var/lib/tessera]
  coordinator3:
    <<: *node
    command: coordinator --advertise=coordinator3:7000 --data-dir=/var/lib/tessera/data
    volumes: [credentials:/etc/tessera:ro, coordinator3:/var/lib/tessera]

  storage1:
    <<: *node
    command: storage --advertise=storage1:7000 --data-dir=/var/lib/tessera/data
    volumes: [credentials:/etc/tessera:ro, storage1:/var/lib/tessera]
  storage2:
    <<: *node
    command: storage --advertise=storage2:7000 --data-dir=/var/lib/tessera/data
    volumes: [credentials:/etc/tessera:ro, storage2:/var/lib/tessera]
  storage3:
    <<: *node
    command: storage --advertise=storage3:7000 --data-dir=/var/lib/tessera/data
    volumes: [credentials:/etc/tessera:ro, storage3:/var/lib/tessera]

  witness:
    <<: *node
    command: witness --advertise=witness:7000

  gateway:
    <<: *node
    command: gateway --advertise=gateway:7000 --s3-listen=0.0.0.0:9000 --master-keys=/var/lib/tessera/master-keys
    volumes: [credentials:/etc/tessera:ro, master-keys:/var/lib/tessera]
    depends_on:
      master-keys:
        condition: service_completed_successfully
    ports: ["127.0.0.1:9000:9000"]

volumes:
  credentials:
  master-keys:
  coordinator1:
  coordinator2:
  coordinator3:
  storage1:
  storage2:
  storage3:
