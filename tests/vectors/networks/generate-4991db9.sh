#!/bin/bash
# usage: generate-4991db9.sh CERTDA
# Writes the fixture 4991db9/ beside this script, with the binary CERTDA of release 0.3.0.
# The temporary directory needs `fallocate` and birth times, as ext4 has. It uses ports 16600 to 16607.
set -euo pipefail
PATH="$(dirname "$(realpath "$1")"):$PATH"
fixture="$(realpath "$(dirname "$0")")/4991db9"

directory=$(mktemp -d)
trap 'certda localnet kill --dir "$directory/net"; rm -rf "$directory"' EXIT
cd "$directory"
export CERTDA_NETWORK=net/network.toml CERTDA_STATE_DIR=state CERTDA_APP_DIR=net/apps/app-0
state_root=$(printf '07%.0s' {1..32})

get_app_id() {
    certda app show --app-dir "net/apps/app-$1" --json | jq -r .app_id
}

post_block() {
    head -c 3000 /dev/urandom >"block-$1"
    certda post "block-$1" --sequence "$1" --state-root "$state_root" --json >"block-$1.json"
}

# Waits until a quorum accepts writes.
start_network() {
    certda localnet up --dir net "$@"
    until certda status >/dev/null; do sleep 1; done
}

# Epoch 0: a block, a blob, a second grant for app 1, and a revocation of app 2.
start_network --apps 3 --base-port 16600 --vote-window 6s
post_block 0
head -c 2000 /dev/urandom >blob-0
certda post blob-0 --app-dir net/apps/app-1 --json >blob-0.json
certda post blob-0 --app-dir net/apps/app-2
certda app grant --admin-key net/admin.key --app-id "$(get_app_id 1)" --label raised --quota 20MiB/s --output raised.toml
certda app publish raised.toml
certda app revoke --admin-key net/admin.key --app-id "$(get_app_id 2)"

# Epoch 1 has a new key in seat 2.
certda localnet rotate-key --dir net 2
certda network update
post_block 1

# Validator 0 gets two segment directories. Each start closes a segment, which then moves.
certda localnet down --dir net
for name in disk-1 disk-2; do
    mount_point=net/validators/0/$name
    mkdir "$mount_point"
    certda validator --config net/validators/0/validator.toml --init-directory "$mount_point"
done
sed -i '1i segment_directories = ["disk-1", "disk-2"]' net/validators/0/validator.toml
start_network
post_block 2
certda localnet down --dir net
start_network
until compgen -G 'net/validators/0/disk-?/segment-*.log'; do sleep 1; done

# Two of the three necessary operators approve a draft.
certda network amend --output draft.toml --json >draft.json
for index in 0 3; do
    certda network approve draft.toml --config "net/validators/$index/validator.toml" --hash "$(jq -r .amendment_hash draft.json)"
done
post_block 3
certda app list --json >apps.json
certda audit replay --all --output-dir export

# Validators 2 and 3 are shut down. The others vote for a blob that gets no certificate, and are killed.
certda localnet down --dir net 2 3
head -c 1000 /dev/urandom >unresolved-blob
if certda post unresolved-blob --app-dir net/apps/app-1 --timeout 2s; then exit 1; fi
certda localnet kill --dir net

rm -rf "$fixture"
mkdir "$fixture"
cp -r net export block-* blob-* unresolved-blob draft.* apps.json "$fixture"
find "$fixture" \( -name validator.log -o -name validator.pid -o -name probe -o -name '*.lock' \) -delete
