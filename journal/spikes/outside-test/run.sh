#!/usr/bin/env bash
# Runs the schedules of schedules.patch against HEAD, in a clone. Run it from the project's root, as root.
#
#   run.sh SEED PATTERN [-rate N] [-shift-rewinds 100ms]
#
# It needs loop devices and mkfs.ext4, and SeaweedFS's weed for the schedules named s3.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd) seed=$1 pattern=$2 work=$(mktemp -d)
shift 2
trap 'rm -rf "$work"' EXIT
git clone -q . "$work/tree"
cd "$work/tree"
git apply "$here/schedules.patch"
go build -o "$work/holdfast" ./cmd/holdfast
sed -i 's/writes("decr", 2, increment(-1))/writes("decr", 2, increment(-2))/' internal/kv/specs.go
go build -o "$work/faulty" ./cmd/holdfast
git checkout -q internal/kv/specs.go
HOLDFAST_FULL=1 HOLDFAST_SEED=$seed HOLDFAST_BINARY=$work/holdfast HOLDFAST_FAULTY=$work/faulty \
  go test -count=1 -timeout 60m -v ./test/promises -run "$pattern" -clusters 1 "$@"
