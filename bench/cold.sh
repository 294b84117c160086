#!/bin/bash
# cold.sh LAB SIZE EXPERIMENT... measures one group of three replicas, each SIZE times 0.54 GB and four times
# its node's memory, with disk reads of 1 ms. LAB is a holdfast-lab program. Every answer is checked.
#
#   usual    4,000 requests a second on hot keys
#   tenth    the same, with a tenth of them cold
#   half     the peak with half of them cold
#   new      the peak of writes to new keys
#   expiry   150,000 cold keys expire under the usual load
#   away     a follower is down for 15 s, under 4,000 requests a second of which half are cold or new
#   restart  every node loses power, after 10 s of writes to cold and new keys
#
# The experiments run side by side, each on an equal share of the cores. DIR holds the data (/dev/shm). It needs Linux.
set -euo pipefail
lab=$1 size=$2
shift 2
mapfile -t cores < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | awk -F- '{ for (i = $1; i <= $NF; i++) print i }')
share=$((${#cores[@]} / $#)) first=0 out=$(mktemp -d)
trap 'rm -r "$out"' EXIT

settings() {
  case $1 in
  usual) echo '{workload: {cold-share: 0}}' ;;
  tenth) echo '{workload: {cold-share: 0.1}}' ;;
  half) echo '{workload: {cold-share: 0.5}, pace: {closed: 256, duration: 6s}}' ;;
  new) echo '{workload: {cold-share: 0, new-share: 1, reads: 0, assignments: 0, increments: 0}, pace: {closed: 256, duration: 4s}}' ;;
  expiry) echo "{workload: {cold-share: 0, expiring: 7500, expire-in: ${EXPIRE_IN:-$((25 + 12 * size))s}}, pace: {duration: 16s}}" ;;
  away) echo '{workload: {cold-share: 0.25, new-share: 0.25, reads: 21}, pace: {duration: 24s}, pass: {catch-up: 10s},
    faults: [{at: 1s, for: 15s, kind: kill, nodes: [follower:0]}]}' ;;
  restart) echo '{workload: {cold-share: 0.5, new-share: 0.5, reads: 0}, pace: {duration: 30s}, pass: {catch-up: 10s},
    faults: [{at: 10s, for: 100ms, kind: power-cut, nodes: [all]}]}' ;;
  *) echo "no experiment is called $1" >&2 && return 2 ;;
  esac
}

for experiment; do
  chosen=$(settings "$experiment")
  taskset -c "$(IFS=,; echo "${cores[*]:first:share}")" "$lab" run cold-keys --set 'pace: {duration: 10s}' --out "$out/$experiment" --set "$chosen" \
    --set "{rest: $((1 + size))s, workload: {stock: $((27000 * size))}, cluster: {memory-mb: $((128 * size)), dir: ${DIR:-/dev/shm}}}" \
    >"$out/$experiment.txt" 2>&1 &
  first=$((first + share))
done
wait
for experiment; do
  echo "== $experiment"
  grep -E '^(that took|hot reads|hot writes|cold reads|all|goodput|caught up|CPU|verdict)|error: [^t]|too soon' "$out/$experiment.txt" | tr -s ' ' | cut -c1-56
done
