#!/bin/bash
# usage: generate.sh COMMIT CHECKOUT
# Writes the fixture COMMIT/ beside this script, with the code in CHECKOUT, a checkout of that commit.
# The temporary directory needs `fallocate` and birth times, as ext4 has. It uses ports 16600 to 16607.
set -euo pipefail
commit=$1
checkout=$(realpath "$2")
fixtures=$(realpath "$(dirname "$0")")

mkdir -p "$checkout/crates/certda/examples"
cp "$fixtures/generate.rs" "$checkout/crates/certda/examples/"
(cd "$checkout" && cargo build --release --locked -p certda --bin certda --example generate)
PATH="$checkout/target/release:$PATH"

directory=$(mktemp -d)
trap 'certda localnet kill --dir "$directory/net"; rm -rf "$directory"' EXIT
cd "$directory"
"$checkout/target/release/examples/generate" "$commit"

rm -rf "${fixtures:?}/$commit"
mkdir "$fixtures/$commit"
cp -r net export expectations.json "$fixtures/$commit"
cd "$fixtures/$commit"
find . \( -name validator.log -o -name validator.pid -o -name probe -o -name '*.lock' \) -delete
# Removes the logs' preallocated zeros, in whole pages.
find net -name 'wal.?' -exec \
  perl -0777 -pi -e '$_ = reverse; s/^\0+//; $_ = reverse; $_ .= "\0" x (-length() % 4096)' {} +
