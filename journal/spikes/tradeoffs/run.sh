#!/usr/bin/env bash
# Reproduces the tables of local-reads.md, lease-reads.md, promise-length.md,
# stranded-terms.md and the last part of relay.md.
#
#   run.sh local | lease | promise | stranded | relay    rows from the simulator
#   run.sh careless                                      wrong local reads, which must be caught
#   run.sh binary DESIGN FILE                            a holdfast, for lab run --binary
#
# Every design is built in a temporary copy of one commit, so the rows do not
# change as the project does.
set -euo pipefail
commit=1c1d162
here=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# edit FILE OLD NEW
edit() {
	local text
	text=$(<"$1")
	[[ $text == *"$2"* ]] || { echo "$1 does not hold $2" >&2; exit 1; }
	printf '%s\n' "${text%%"$2"*}$3${text#*"$2"}" >"$1"
}

# check_out DESIGN leaves the shell in a tree of that design.
check_out() {
	mkdir "$work/$1" && cd "$work/$1"
	git -C "$here/../../.." archive $commit | tar -x
	case $1 in
	shipped) ;;
	local) patch -s -p1 <"$here/local-reads.patch" ;;
	careless) # local reads that overlook the writes not yet committed: the checks must object
		patch -s -p1 <"$here/local-reads.patch"
		edit internal/host/serve.go 'if g.leased() {' 'if read.indexOnly { w.index = min(w.index, g.Released()) }; if g.leased() {' ;;
	promise-*) edit internal/guard/timing.go 'electionTimeout * 4 / 3' "${1#promise-} * time.Millisecond" ;;
	nothing) edit internal/guard/trust.go 'g.raft.Rewind(leader.Term, leader.ID)' '' ;;
	re-elect) # the leader hands over to itself
		edit internal/guard/trust.go 'g.raft.Rewind(leader.Term, leader.ID)' ''
		edit internal/guard/leading.go 'case g.HandingOver():' \
			'case g.countVoters(func(m *member) bool { return m.TwoWay() && !m.Campaigning && m.Term > g.lead.term }) > 0:
			g.heir = g.node.Self
			g.resign("stranded", "")
		case g.HandingOver():' ;;
	*) echo "there is no design $1" >&2; exit 1 ;;
	esac
}

# measure DESIGN ARGUMENTS...
measure() (
	check_out "$1"
	edit internal/sim/cluster.go 'Events []Event' 'Events []Event; Tap func(from, to cluster.NodeID, size int)'
	edit internal/sim/network.go 'w := c.wire(from, to)
	flapped' 'if c.Tap != nil { c.Tap(from, to, len(packet)) }; w := c.wire(from, to)
	flapped'
	mkdir measure && cp "$here"/*.go measure
	go run -trimpath ./measure -label "$@"
	cd .. && rm -rf "$1"
)

case ${1-} in
local)
	for design in shipped local; do
		measure $design healthy loss-all slow jitter bridge lag-apply lag-stall lag-link {healthy,loss-all,slow,jitter}+large
	done | sort -s -t'|' -k2,2 ;;
careless) measure careless healthy jitter ;;
lease)
	rows="healthy loss-out loss-all slow jitter jump-290 star"
	{ measure shipped $rows; measure shipped -label quorum -quorum-reads $rows; } | sort -s -t'|' -k2,2 ;;
relay)
	rows="healthy one-way bridge star flap slow-pair loss-one-zone loss-all jitter"
	{ measure shipped $rows; measure shipped -label no-relay -no-relay $rows; } | sort -s -t'|' -k2,2 ;;
promise) for length in 200 300 400 600 1000; do measure promise-$length promise; done ;;
stranded) for design in shipped re-elect nothing; do measure $design stranded; done ;;
binary) out=$(cd "$(dirname "$3")" && pwd)/$(basename "$3"); check_out "$2"; go build -trimpath -o "$out" ./cmd/holdfast ;;
*) sed -n '2,10s/^# \{0,1\}//p' "$0"; exit 2 ;;
esac
