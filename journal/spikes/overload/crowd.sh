#!/usr/bin/env bash
# Starts five nodes on one core, and runs the program built from crowd.go on another.
#
#   crowd.sh HOLDFAST CROWD NODES_CORE CLIENTS_CORE [FLAG...]
set -eu
holdfast=$1 crowd=$2 nodes_core=$3 clients_core=$4
dir=$(mktemp -d) pids=()
trap 'kill "${pids[@]}"; wait 2>/dev/null; rm -rf "$dir"' EXIT
cd "$dir"
echo password-of-the-crowd >password
echo 'groups = 1' >cluster.toml
for i in 0 1 2 3 4; do
  printf '[[node]]\nname = "crowd%d-%d"\nzone = "z%d"\npeer = "127.0.0.1:730%d"\nclient = "127.0.0.1:740%d"\nhttp = "127.0.0.1:750%d"\n' \
    $$ $i $((i % 3)) $i $i $i >>cluster.toml
done
"$holdfast" keygen --out key >/dev/null
for i in 0 1 2 3 4; do
  node=(--cluster cluster.toml --name "crowd$$-$i" --data "n$i")
  "$holdfast" init "${node[@]}" >/dev/null
  GOMAXPROCS=1 taskset -c "$nodes_core" "$holdfast" serve "${node[@]}" --key-file key --password-file password >"n$i.log" 2>&1 &
  pids+=($!)
done
sleep 1
taskset -c "$clients_core" "$crowd" "${@:5}"
echo "elections: $(cat n?.log | grep -c 'elected' || true)"
