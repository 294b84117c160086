#!/bin/bash
# cold.sh LAB SIZE EXPERIMENT... measures one group whose replicas are each SIZE times 0.54 GB, and four times
# their node's memory, with disk reads of 1 ms. LAB is a holdfast-lab program. Every answer is checked.
#
#   stock     only stores the data
#   usual     4,000 requests a second on hot keys
#   tenth     the same, with a tenth of them cold
#   half      the peak with half of them cold
#   new       the peak of writes to new keys
#   hot       the peak of the same writes to hot keys, which read nothing from the disk
#   expiry    150,000 cold keys expire under the usual load
#   deletion  a client deletes 150,000 cold keys, 100 at a time, under the usual load
#   away      a follower is down for 15 s, under 2,000 writes a second to cold and new keys
#   restart   every node loses power, after 10 s of 4,000 such writes a second
#   backup    a backup is taken under the usual load, and then verified and restored
#
# The experiments run side by side, each on an equal share of the cores. It needs Linux, and these settings are optional:
#
#   DIR    holds the data (/dev/shm). The stocked disks stay in DIR/cold-NODES-SIZE for later runs, until you remove them.
#   NODES  is the number of replicas (3).
#   SET    is more YAML for the scenario.
#   OUT    keeps each experiment's full report, history and logs.
set -euo pipefail
lab=$1 size=$2 dir=${DIR:-/dev/shm} nodes=${NODES:-3}
shift 2
mapfile -t cores < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | awk -F- '{ for (i = $1; i <= $NF; i++) print i }')
share=$((${#cores[@]} / $#)) first=0 image=$dir/cold-$nodes-$size scratch=$(mktemp -d -p "$dir")
out=${OUT:-$scratch}
trap 'rm -r "$scratch"' EXIT
mkdir -p "$out"

settings() {
  local writes='reads: 0, assignments: 0, increments: 0'
  case $1 in
  stock) echo '{pace: {duration: 1s}}' ;;
  usual) echo '{workload: {cold-share: 0}}' ;;
  tenth) echo '{workload: {cold-share: 0.1}}' ;;
  half) echo '{workload: {cold-share: 0.5}, pace: {closed: 256, duration: 6s}}' ;;
  new) echo "{workload: {cold-share: 0, new-share: 1, $writes}, pace: {closed: 256, duration: 6s}}" ;;
  hot) echo "{workload: {cold-share: 0, $writes}, pace: {closed: 256, duration: 6s}}" ;;
  expiry) echo '{until-gone: true, workload: {cold-share: 0, expiring: 7500, expire-in: 32s}, pace: {duration: 24s}}' ;;
  deletion) echo '{until-gone: true, workload: {cold-share: 0, deleting: 7500}, pace: {duration: 24s}}' ;;
  away) echo '{workload: {cold-share: 0.5, new-share: 0.5, reads: 0}, pace: {rate: 2000, duration: 30s}, pass: {catch-up: 10s},
    faults: [{at: 1s, for: 15s, kind: kill, nodes: [follower:0]}]}' ;;
  restart) echo '{workload: {cold-share: 0.5, new-share: 0.5, reads: 0}, pace: {duration: 24s}, pass: {catch-up: 10s},
    faults: [{at: 10s, for: 100ms, kind: power-cut, nodes: [all]}]}' ;;
  backup) echo "{workload: {cold-share: 0}, pace: {duration: $((15 + 8 * size))s}, commands: [{run: backup --out $scratch/saved, privileged: true}]}" ;;
  *) echo "no experiment is called $1" >&2 && return 2 ;;
  esac
}

# A run that misses one of the scenario's marks still has figures.
run() {
  "$lab" run cold-keys --out "$out/$1" --set 'pace: {duration: 10s}' --set "$(settings "$1")" \
    --set "{image: $image, rest: $((3 + size))s, workload: {stock: $((27000 * size))}, cluster: {nodes: $nodes, memory-mb: $((128 * size)), dir: $dir}}" \
    --set "${SET:-"{}"}" >"$out/$1.txt" 2>&1 || true
  if [[ $1 == backup ]]; then restore >>"$out/$1.txt" 2>&1 || true; fi
}

restore() {
  printf 'groups = 1\nreplicas = 1\n[[node]]\nname = "n0"\nzone = "a"\npeer = "127.0.0.1:7100"\nclient = "127.0.0.1:6379"\nhttp = "127.0.0.1:7200"\n' >"$scratch/new.toml"
  TIMEFORMAT='timed verify %1R s'
  time "$lab" verify --from "$scratch/saved"
  TIMEFORMAT='timed restore %1R s'
  time "$lab" restore --cluster "$scratch/new.toml" --name n0 --data "$scratch/new" --seal-dir "$scratch/seal" --from "$scratch/saved"
}

summarize() {
  awk -v name="$1" '
    BEGIN { printf "%s:", name }
    /^that took/ { printf " stored in %s s;", $3 }
    /^hot reads, fault/ { printf " then %s;", $(NF - 3); next }
    /^hot reads/ { printf " hot read p99 %s;", $(NF - 3) }
    /^hot writes/ && name ~ /usual|tenth|expiry|deletion/ { printf " %s %s;", /fault/ ? "then" : "write", $(NF - 3) }
    /^all / && $3 > 0 { printf " %s failed;", $3 }
    /^goodput/ && name ~ /half|new|hot/ { printf " %s/s;", $2 }
    /^CPU/ && name ~ /half|new|hot/ { printf " %s cores;", $2 }
    /^memory/ && name ~ /half|new/ { printf " %s MB;", $9 }
    /^removed/ { printf " %s gone in %s s;", $2, $7 }
    /^caught up/ { printf " level in %s ms;", $3 }
    /^command / { for (i = 1; i < NF; i++) if ($i == "took") printf " took %s s;", $(i + 1) }
    /^timed/ { printf " %s %s s;", $2, $3 }
    /^verdict/ { printf " %s", $2; judged = 1 }
    /error:/ && (!judged || name == "backup") { printf " %s", substr($0, 1, 160) }
    END { print "" }' "$out/$1.txt"
}

for experiment; do settings "$experiment" >/dev/null; done
if [[ ! -d $image && $* != stock ]]; then run stock && summarize stock; fi
for experiment; do
  (taskset -cp "$(IFS=, && echo "${cores[*]:first:share}")" $BASHPID >/dev/null && run "$experiment") &
  first=$((first + share))
done
wait
for experiment; do summarize "$experiment"; done
