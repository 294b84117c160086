#!/bin/sh
# Times a light user's writes beside each kind of flood, once.
# Usage: bench/shares.sh [FLAGS FOR bench/shares]. BIN names a directory that holds a built holdfast and shares.
set -eu
bin=${BIN:-bin}
for load in places:16:500 places:200:16 values:48:500 large:24:4 scripts:200:1 searches:200:8 scattered:100:500 places:3000:1; do
	IFS=: read -r flood connections depth <<-END
		$load
	END
	printf '%s, %s x %s: ' "$flood" "$connections" "$depth"
	"$bin/shares" -binary "$bin/holdfast" -flood "$flood" -connections "$connections" -depth "$depth" "$@"
done
