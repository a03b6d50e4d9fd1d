#!/bin/bash
# usage: generate.sh BINARY_DIRECTORY [FLAG of `localnet up`...]
# Runs a network of commit 8c8d821 in ./net, and leaves it as SIGKILL does. The current directory
# also receives each posted file, and the output of each command.
set -eu
PATH="$1:$PATH"
shift
export CERTDA_NETWORK=net/network.toml
certda localnet up --dir net --validators 4 --apps 2 "$@"
trap 'certda localnet kill --dir net' EXIT

post_file() {
  head -c "$2" /dev/urandom >"$1"
  certda post "$1" "${@:3}" --app-dir net/apps/app-0 --json >"$1.json"
}
hide_certificate() {
  certda-testkit dishonest-app --behavior "$2" --size 500B --app-dir net/apps/app-1 --json >"$1.json"
}
root=$(printf '07%.0s' {1..32})

post_file block-0 1000 --state-root "$root"
post_file blob-0 2000
hide_certificate hidden-blob-0 hidden-blob
# Longer than the checkpoint interval, so that only what follows is in the log's tail.
sleep 12
post_file block-1 3000 --state-root "$root"
post_file blob-1 4000
sleep 1
hide_certificate hidden-blob-1 hidden-blob
hide_certificate hidden-state hidden-state
