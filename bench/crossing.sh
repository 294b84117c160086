#!/bin/sh
# Compares assignments within one slot and across two groups, in turn, three times.
# Usage: bench/crossing.sh [RATE [NODES [GROUPS [SECONDS [CONNECTIONS]]]]]. LAB names a built holdfast-lab, with holdfast beside it.
set -eu
lab=${LAB:-go run ./cmd/holdfast-lab}
for _ in 1 2 3; do
	for crossing in 0 1; do
		echo "crossing $crossing"
		$lab run fleet --rate "${1:-2000}" --nodes "${2:-5}" --groups "${3:-10}" --duration "${4:-8}s" \
			--set "{workload: {clients: ${5:-600}, reads: 0, puts: 0, increments: 0, city-zipf: 0, key-zipf: 0, crossing: $crossing}, pass: {headline: 0s}}" |
			grep -E '^ *(writes|CPU|verdict) ' || true
	done
done
