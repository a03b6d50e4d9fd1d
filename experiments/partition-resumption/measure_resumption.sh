#!/usr/bin/env bash
# Prints the time from the end of a partition to the certificate of a write that it interrupted.
# Of 10 validators, 0-4 are partitioned from the gateway and the others, and SILENT_INDEX is paused.
# Needs root, iproute2, nftables, curl and jq. The firewall rules exist only in the new namespace.
#
# Usage: measure_resumption.sh CERTDA_BINARY PARTITION_S SILENT_INDEX
set -euo pipefail
if [[ $1 != --in-namespace ]]; then
  exec unshare --net "$0" --in-namespace "$@"
fi
certda=$2 partition_s=$3 silent_index=$4
directory=$(mktemp -d)
ip link set lo up
"$certda" localnet up --dir "$directory" --validators 10 --apps 1 --base-port 9000 >/dev/null 2>&1
"$certda" gateway --network "$directory/network.toml" --apps-dir "$directory/apps" >/dev/null 2>&1 &
gateway_pid=$!
trap 'kill $gateway_pid; "$certda" localnet kill --dir "$directory" 0-9 >/dev/null; rm -r "$directory"' EXIT
gateway=http://127.0.0.1:3100
app_id=$(curl -s --retry 5 --retry-connrefused $gateway/health | jq -r '.app_ids[0]')
state_root=$(printf %064d 0)

post_block() {
  local url="$gateway/v1/apps/$app_id/blocks/$1?state_root=$state_root"
  until curl -sf -o /dev/null -X PUT --data-binary "block $1" "$url"; do sleep 0.2; done
}

post_block 0
"$certda" localnet pause --dir "$directory" "$silent_index" >/dev/null
nft 'add table ip partition
  add chain ip partition input { type filter hook input priority 0; }
  add rule ip partition input tcp dport 9000-9004 drop
  add rule ip partition input tcp sport 9000-9004 drop'
post_block 1 &
sleep "$partition_s"
nft delete table ip partition
end_ms=$(date +%s%3N)
wait $!
echo "partition_s=$partition_s silent_index=$silent_index resumption_ms=$(($(date +%s%3N) - end_ms))"
