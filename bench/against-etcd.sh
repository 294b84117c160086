#!/usr/bin/env bash
# Peak throughput of one five-node group, Holdfast against etcd 3.7, taking turns on
# this machine. Every run has fresh data, syncs its writes, and has its answers checked.
# etcd is spared request IDs, which Holdfast's writes all carry.
#
#   [RUNS=3] [IN_FLIGHT="512 1536"] [BASELINE=BINARY] [VALKEY=BINARY] bench/against-etcd.sh [WORKLOAD.json...]
#
# Each number of requests in flight gets its own rows. On 32 cores, 512 saturates neither system.
# BASELINE names an earlier build of Holdfast, which then takes a turn too.
# So does VALKEY, a valkey-server, with five synced copies and WAITAOF. It promises less: see docs/results.md.
# It needs Linux and Go, and no root. Leave the machine otherwise idle, and point TMPDIR
# at a real disk if /tmp is in memory. Reports are kept in results/against-etcd.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
bin=$root/bench/referee/bin out=$root/results/against-etcd
(($#)) || set -- "$root"/bench/referee/scenarios/peak/*.json

go -C "$root" build -o "$bin/" ./cmd/holdfast
go -C "$root/bench/referee" build -o "$bin/" ./cmd/referee ./cmd/etcdnode
mkdir -p "$out"
: >"$out/summary"

# take_turns WORKLOAD IN_FLIGHT
take_turns() {
  local workload=$1 in_flight=$2
  for run in $(seq "${RUNS:-3}"); do
    for system in holdfast ${BASELINE:+baseline} ${VALKEY:+valkey} etcd; do
      server=(--system "$system")
      [[ $system != baseline ]] || server=(--bin "$BASELINE")
      [[ $system != valkey ]] || server+=(--bin "$VALKEY")
      "$bin/referee" "${server[@]}" --direct --closed "$in_flight" --etcd-once=false --seed "$run" \
        --out "$out/$(basename "$workload" .json).$in_flight.$system.$run.json" "$workload" |
        sed "s/ system=holdfast/ system=$system/; s/ workload=[^ ]*/&@$in_flight/" | tee -a "$out/summary" >&2
    done
  done
}

for workload; do
  for in_flight in ${IN_FLIGHT:-512 1536}; do
    take_turns "$workload" "$in_flight"
  done
done

echo
echo "$(nproc) cores. Median (least-most) of ${RUNS:-3} runs. CPU is that of all five nodes."
echo
awk '
  # median adds one figure to the line, with its range.
  function median(row, name, format,    n, i, j, swap, middle) {
    n = runs[row]
    for (i = 2; i <= n; i++)
      for (j = i; j > 1 && sample[row, name, j] < sample[row, name, j - 1]; j--) {
        swap = sample[row, name, j]; sample[row, name, j] = sample[row, name, j - 1]; sample[row, name, j - 1] = swap
      }
    middle = (sample[row, name, int((n + 1) / 2)] + sample[row, name, int(n / 2) + 1]) / 2
    line = line sprintf(" " format " (" format "-" format ") |", middle, sample[row, name, 1], sample[row, name, n])
    return middle
  }
  function show(workload, server,    row) {
    row = workload SUBSEP server
    line = "| " workload " | " server " |"
    rate[server] = median(row, "ok_per_s", "%.0f")
    cost[server] = median(row, "cpu_us", "%.0f")
    median(row, "write_p99_ms", "%.1f")
    median(row, "failed", "%.4f")
    print line
  }
  /^verdict=/ {
    for (i = 1; i <= NF; i++) { split($i, pair, "="); field[pair[1]] = pair[2] }
    sub(/\(.*/, "", field["system"]) # its settings follow in brackets
    field["cpu_us"] = 1000 * field["cpu_s_per_1000"]
    if (!seen[field["workload"]]++) order[++workloads] = field["workload"]
    row = field["workload"] SUBSEP field["system"]
    runs[row]++
    for (name in field) sample[row, name, runs[row]] = field[name] + 0
  }
  END {
    print "| workload | server | ops/s | CPU us per op | write p99 ms | failed share |"
    print "| --- | --- | --- | --- | --- | --- |"
    for (w = 1; w <= workloads; w++) {
      show(order[w], "holdfast")
      if ((order[w], "baseline") in runs) show(order[w], "baseline")
      if ((order[w], "valkey") in runs) show(order[w], "valkey")
      show(order[w], "etcd")
      printf "| %s | holdfast / etcd | %.2f | %.2f | | |\n", order[w], rate["holdfast"] / rate["etcd"], cost["holdfast"] / cost["etcd"]
    }
  }
' "$out/summary"
