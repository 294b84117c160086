package apply

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
)

const (
	// Notes are kept in two generations. The older goes when the newer has this many keys, or this age.
	maxNotedKeys = 1 << 16
	noteTTLMilli = 30_000
)

// interest is an Executor's notes of which nodes have looked at which keys for a blocked client. They are
// no part of the data. A note is made in the same step as the look, and is used up by the next change of its key,
// which sends that node a hint. Either may be lost, since the node looks again unasked: see parked.go.
type interest struct {
	machine      *kv.Machine
	newer, older map[uint32][]entry.Route // by the hash of a key, with one way back to each node
	since        int64                    // when newer was begun, in Unix milliseconds; zero until the end of that step
	hints        []Answer
}

// note takes a request that has been run, and does nothing unless it is a look.
func (n *interest) note(route entry.Route, request *kv.Request) {
	if !request.IsLook() {
		return
	}
	if n.newer == nil || len(n.newer) >= maxNotedKeys {
		n.older, n.newer, n.since = n.newer, map[uint32][]entry.Route{}, 0
		n.machine.OnChange(n.changed)
	}
	for _, key := range request.Keys {
		n.newer[key] = append(slices.DeleteFunc(n.newer[key], sameOrigin(route)), route)
	}
}

func sameOrigin(a entry.Route) func(entry.Route) bool {
	return func(b entry.Route) bool { return a.Origin == b.Origin }
}

func (n *interest) changed(key uint32) {
	routes := n.newer[key]
	for _, route := range n.older[key] {
		if !slices.ContainsFunc(routes, sameOrigin(route)) {
			routes = append(routes, route)
		}
	}
	for _, route := range routes {
		n.hints = append(n.hints, Answer{Route: route, Outcome: entry.KeyChanged, Reply: binary.BigEndian.AppendUint32(nil, key)})
	}
	delete(n.newer, key)
	delete(n.older, key)
}

// endStep adds the hints to a step's answers, and forgets old notes. Once none is left, writes cost nothing more.
func (n *interest) endStep(out *Result, unixMilli int64) {
	if n.newer == nil {
		return
	}
	out.Answers, n.hints = append(out.Answers, n.hints...), nil
	n.since = cmp.Or(n.since, unixMilli)
	switch age := unixMilli - n.since; {
	case max(age, -age) < noteTTLMilli:
	case len(n.newer) > 0:
		n.older, n.newer, n.since = n.newer, map[uint32][]entry.Route{}, unixMilli
	default:
		n.older, n.newer = nil, nil
		n.machine.OnChange(nil)
	}
}
