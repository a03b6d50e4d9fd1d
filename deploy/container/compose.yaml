# Four validators and a gateway on one host, for development: every container can read every key.
# README.md in this directory has the commands.
name: certda

x-process: &process
  build:
    context: ../..
    dockerfile: deploy/container/Containerfile
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  ulimits:
    nofile: 65536
    # A core dump would contain the secret keys.
    core: 0

x-server: &server
  <<: *process
  restart: unless-stopped
  stop_grace_period: 60s
  depends_on:
    setup:
      condition: service_completed_successfully

x-validator: &validator
  <<: *server
  healthcheck:
    test: [CMD, curl, --fail, --silent, "http://127.0.0.1:7401/ready"]
    interval: 5s
    start_period: 60s

services:
  setup:
    <<: *process
    entrypoint: [create-test-network]
    command:
      - /etc/certda
      - /var/lib/certda
      - validator-0:7400
      - validator-1:7400
      - validator-2:7400
      - validator-3:7400
    volumes:
      - config:/etc/certda
      - recovery:/var/lib/certda/recovery
      - validator-0:/var/lib/certda/validator-0
      - validator-1:/var/lib/certda/validator-1
      - validator-2:/var/lib/certda/validator-2
      - validator-3:/var/lib/certda/validator-3

  validator-0:
    <<: *validator
    command: [validator, --config, /etc/certda/validators/0/validator.toml]
    volumes: ["config:/etc/certda:ro", "recovery:/var/lib/certda/recovery", "validator-0:/var/lib/certda/validator-0"]

  validator-1:
    <<: *validator
    command: [validator, --config, /etc/certda/validators/1/validator.toml]
    volumes: ["config:/etc/certda:ro", "recovery:/var/lib/certda/recovery", "validator-1:/var/lib/certda/validator-1"]

  validator-2:
    <<: *validator
    command: [validator, --config, /etc/certda/validators/2/validator.toml]
    volumes: ["config:/etc/certda:ro", "recovery:/var/lib/certda/recovery", "validator-2:/var/lib/certda/validator-2"]

  validator-3:
    <<: *validator
    command: [validator, --config, /etc/certda/validators/3/validator.toml]
    volumes: ["config:/etc/certda:ro", "recovery:/var/lib/certda/recovery", "validator-3:/var/lib/certda/validator-3"]

  gateway:
    <<: *server
    stop_grace_period: 150s
    command:
      - gateway
      - --network=/etc/certda/network.toml
      - --listen=0.0.0.0:3100
      - --apps-dir=/etc/certda/apps
      - --token-file=/etc/certda/gateway.token
    volumes: ["config:/etc/certda:ro"]
    ports: ["127.0.0.1:3100:3100"]
    healthcheck:
      test: [CMD, curl, --fail, --silent, "http://127.0.0.1:3100/ready"]
      interval: 5s

volumes:
  config:
  recovery:
  validator-0:
  validator-1:
  validator-2:
  validator-3:
