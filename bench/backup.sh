#!/bin/bash
# backup.sh LAB [NODES] [MB] measures how fast one command takes a backup from many nodes at once. LAB is a holdfast-lab program.
#
# Each of NODES nodes (16) has one group with no other replica, about MB megabytes (500), and disk reads of 1 ms. Three backups
# are taken in a row. The first includes the time that the nodes' pacers take to speed up, and the others show the top speed.
# DIR (/dev/shm) holds the data and the backups.
set -euo pipefail
lab=$1 nodes=${2:-16} mb=${3:-500} scratch=$(mktemp -d -p "${DIR:-/dev/shm}")
trap 'rm -r "$scratch"' EXIT

backups=$(for n in 1 2 3; do printf '{run: backup --out %s, privileged: true},' "$scratch/$n"; done)
"$lab" run cold-keys --out "$scratch/report" \
  --set "cluster: {nodes: $nodes, groups: $nodes, replicas: 1, memory-mb: $((mb / 4)), dir: $scratch}" \
  --set "workload: {cities: 1000, drivers: 10, stock: $((nodes * mb)), cold-share: 0}" \
  --set "{pace: {rate: 1000, duration: $((20 + mb / 20))s}, commands: [$backups]}" | grep -E '^(command|verdict|that took)' || true
du -sm "$scratch/1" | awk '{ print "each backup has", $1, "MiB" }'
TIMEFORMAT='verify took %1R s'
time "$lab" verify --from "$scratch/1" >/dev/null
