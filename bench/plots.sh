#!/usr/bin/env bash
# Redraws the charts in docs/results from the tables beside them. Each column comes from a report
# of bench/step-down.sh:
#
#   jq '.load.timeline[].p99_ms' results/step-down/bridge.1600.json
set -euo pipefail
cd "$(dirname "$0")/../docs/results"
plot() { go run ../../bench/plot "$@"; }

plot -title 'One group, 1,600 requests/s: p99 in ms; fault shaded' -from 1.8 -to 10.8 <one-group.csv >one-group.svg
plot -title '190,000 requests/s, 30% loss and a cut (shaded): p99 in ms' -from 0.8 -to 7.2 <gray.csv >gray.svg
