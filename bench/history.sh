#!/bin/bash
# history.sh LAB [SCENARIO] measures a continuous backup beside a scenario (full-rate), and then a rewind and a restore.
# LAB is a holdfast-lab program. With FOLLOW=0 the scenario runs alone, for comparison. SET is passed to the lab's --set.
# DIR (/dev/shm) holds the cluster, the history and the backups.
set -euo pipefail
lab=$1 scenario=${2:-full-rate} scratch=$(mktemp -d -p "${DIR:-/dev/shm}")
trap 'kill $(jobs -p) 2>/dev/null || true; rm -r "$scratch"' EXIT

"$lab" run "$scenario" --out "$scratch/report" --set "cluster: {dir: $scratch}" --set "${SET:-{\}}" >"$scratch/figures" &
run=$!
finish() {
  wait $run || true
  grep -E 'worst write p99|longest freeze|^verdict|CPU' "$scratch/figures" | tr -s ' ' | cut -c -150
}
[[ ${FOLLOW-} != 0 ]] || { finish && exit; }

until file=$(compgen -G "$scratch/*/cluster.toml"); do sleep 0.1; done
cp "$file" "$scratch/cluster.toml"
sleep 2
"$lab" backup --follow --out "$scratch/history" --cluster "$file" --password-file "$(dirname "$file")/password" >"$scratch/said" 2>&1 &
follower=$!
until grep -qs 'history reaches' "$scratch/said"; do kill -0 $run && sleep 0.1; done
node=$(sed -nE "s/^ *http = ['\"](.*)['\"]/\1/p" "$file" | tail -n 1) # scenarios most often strike the first
while age=$(curl -sf -m 2 "http://$node/metrics" | sed -n 's/^holdfast_history_age_seconds //p'); do
  echo "$age" >>"$scratch/ages"
  sleep 0.3
done
awk '{ printf "the follower took %.1f s of a core\n", ($14 + $15) / 100 }' /proc/$follower/stat
grep VmHWM /proc/$follower/status | tr -s ' \t' ' '
kill $follower
finish
sort -g "$scratch/ages" | awk '{ all[NR] = $1 } END { printf "age: median %.1f s, worst %.1f s, of %d samples\n", all[int(NR / 2) + 1], all[NR], NR }'
echo "$(grep -c warning "$scratch/said" || true) warnings; the history has $(du -sm "$scratch/history" | cut -f 1) MiB"

TIMEFORMAT='rewind took %1R s, and %1U s of a core'
time "$lab" rewind --from "$scratch/history" --to latest --out "$scratch/backup" --scratch "$scratch" >"$scratch/rewound"
awk '/replayed/ { entries += $5 } END { print "it replayed", entries, "entries" }' "$scratch/rewound"
middle=$("$lab" verify --from "$scratch/history" | sed -nE 's/.* to (.*) can be had/\1/p')
"$lab" rewind --from "$scratch/history" --to "$(date -u -d "$middle - 15 seconds" +%FT%TZ)" --out "$scratch/earlier" --scratch "$scratch" | grep -o 'more than .*'
TIMEFORMAT="restoring one node from $(du -sm "$scratch/backup" | cut -f 1) MiB took %1R s"
time "$lab" restore --from "$scratch/backup" --cluster "$scratch/cluster.toml" --name n0 --data "$scratch/n0" --seal-dir "$scratch/seal" >/dev/null
