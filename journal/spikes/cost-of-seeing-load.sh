#!/bin/bash
# cost-of-seeing-load.sh BIN LOAD: the share of the nodes' processor time that goes on measuring, at one of the
# referee's peaks (mixed or writes). BIN holds holdfast and referee. Run it from the repository's root.
set -eu
bin=$(realpath "$1") data=$(mktemp)
"$bin/referee" --bin "$bin/holdfast" --direct --closed 512 --seed "$RANDOM" --out /dev/null "bench/referee/scenarios/peak/$2.json" 2>&1 |
	grep -oE '(verdict|ok_per_s)=\S+' | xargs &
sleep 7
perf record -q -e cpu-clock -F 1999 -g -o "$data" -p "$(pgrep -d, -f "^$bin/holdfast serve")" sleep 6
wait
perf script -i "$data" -F ip,sym --no-inline 2>/dev/null | awk -v RS= '
	/measureSizes/ { sizes++; next }
	/meterLoad|listReplicas/ { rates++; next }
	/heat\.|noteServed/ { counting++; next }
	/slowlog\.|Session\)\.observe/ && !/host\.Observe|latencies/ { slow++; next }
	/publishProfile/ { list++ }
	END { printf "samples=%d counting=%.2f%% rates=%.2f%% sizes=%.2f%% slowlog=%.2f%% list=%.2f%% all=%.2f%%\n", NR,
		100*counting/NR, 100*rates/NR, 100*sizes/NR, 100*slow/NR, 100*list/NR, 100*(counting+rates+sizes+slow+list)/NR }'
rm -f "$data" "$data.old"
