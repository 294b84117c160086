#!/bin/sh
# Builds the lab, the referee, and the server with both changes, with either alone, and with neither.
set -e
go build -o bin/ ./cmd/holdfast-lab
go -C bench/referee build -o "$PWD/bin/" ./cmd/referee
sed 's/defaultBusyReads = .*/defaultBusyReads = 1 << 30/' internal/core/readload.go >bin/no-reads.txt
sed 's/defaultHotRate = .*/defaultHotRate = 1 << 30/' internal/core/hotgroups.go >bin/no-spread.txt
no_reads='"internal/core/readload.go": "bin/no-reads.txt"'
no_spread='"internal/core/hotgroups.go": "bin/no-spread.txt"'
variant() {
	echo "{\"Replace\": {$2}}" >"bin/$1.json"
	go build -overlay "bin/$1.json" -o "bin/$1" ./cmd/holdfast
}
variant both ""
variant reads "$no_spread" &
variant spread "$no_reads" &
variant neither "$no_reads, $no_spread" &
wait
