#!/bin/bash
# round.sh 1|2 runs half of one round of the measurements, on 32 cores. Run build.sh first.
watch() { timeout 50 journal/spikes/follower-reads/watch.py "bin/$1" "$2" 2>&1 | tail -3 | sed -E "s/ (r99|late|lead|leader_changes)=\S+|\{.*\}//g"; }
briefly() { watch "$@" | sed -E 's/ p99s=\S+//; /^ leader/d'; }
quiet() { echo "$1 $(journal/spikes/speed-after-rows-and-turns/measure.py "bin/$1" healthy:6)"; }
side_by_side() {
	(taskset -cp 0-15 $BASHPID >/dev/null && "$1" neither "$2") &
	(taskset -cp 16-31 $BASHPID >/dev/null && "$1" both "$2")
	wait
}
export FUNCTIONS=leader:14
if [[ $1 == 1 ]]; then
	briefly neither hot-city:9:200000
	briefly reads hot-city:9:200000
	briefly spread hot-city:9:200000
	side_by_side quiet
else
	watch both hot-city:9:200000
	FUNCTIONS= watch neither hot-city:9:100000 | head -1
	FUNCTIONS= watch both hot-city:9:100000 | head -1
	side_by_side briefly mixed
fi
