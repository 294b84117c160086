#!/usr/bin/env bash
# Makes cmd/holdfast/default.pgo, the profile by which the compiler optimizes the server. A stale one only
# gains less, so once for each release is enough. It takes three minutes, and needs Linux, Go and curl.
#
# The profile is the sum of many loads, so that the program is tuned to none of them: every interface on one
# group at its peak, and the dispatch load on one quiet group, on 40 busy ones, and with hashes, transactions and new keys.
set -euo pipefail
cd "$(dirname "$0")/../../.."
scratch=$(mktemp -d) name=pgo-$$ lab=
trap '[[ -z $lab ]] || { kill "$lab"; wait "$lab"; }; rm -r "$scratch"' EXIT
CGO_ENABLED=0 go build -pgo=off -o "$scratch/" ./cmd/... ./bench/interfaces

# dispatch NAME GROUPS FLAGS... profiles every node of a fresh lab under one load.
dispatch() {
  local load=$1 groups=$2 jobs=() password
  shift 2
  "$scratch/holdfast-lab" up --lab "$name" --groups "$groups" --binary "$scratch/holdfast" --dir "$scratch" >"$scratch/lab.log" &
  lab=$!
  until grep -qs 'are ready' "$scratch/lab.log"; do kill -0 "$lab" && sleep 0.2; done
  password=$(cat "$scratch"/holdfast-lab-*/password)
  "$scratch/holdfast-lab" load --lab "$name" --duration 15s "$@" >/dev/null &
  jobs+=($!)
  sleep 5
  for address in $(grep -oP '(?<=http://)\S+(?=/status)' "$scratch/lab.log"); do
    curl -fsS -u "default:$password" -o "$scratch/$load-${address#*:}.pprof" "http://$address/debug/pprof/profile?seconds=10" &
    jobs+=($!)
  done
  for job in "${jobs[@]}"; do wait "$job"; done
  kill "$lab"
  wait "$lab" || true
  rm "$scratch/lab.log"
  lab=
}

dispatch quiet 1 --rate 1600
dispatch busy 40 --rate 10000 --clients 3000
dispatch varied 10 --rate 6000 --hashes 10 --transactions 5 --new-share 0.2
"$scratch/interfaces" -runs 1 -warm 5s -time 2s -profiles "$scratch" "$scratch/holdfast"
go tool pprof -proto "$scratch"/*.pprof >"$scratch/sum"
mv "$scratch/sum" cmd/holdfast/default.pgo
