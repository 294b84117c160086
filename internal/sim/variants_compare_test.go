package sim

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// An excuse is a difference between variants that docs/commands.md or docs/guarantees.md allows.
type excuse string

const (
	limitAcrossSlots excuse = "orders met a limit of commands across slots"
	eventsOutside    excuse = "keys' changes outside the home were called set or del"
	messageOrder     excuse = "channels had the messages of different slots in another order"
	needlessAbort    excuse = "watches of absent keys aborted after a move"
	keyOrder         excuse = "listings had the keys in another order"
	randomChoice     excuse = "random choices differed"
	storedSize       excuse = "MEMORY USAGE counted a few more or fewer stored bytes"
	ownClock         excuse = "TIME was read at another moment"
	laterDeadline    excuse = "times differed by no more than a command took"
	estimatedDate    excuse = "times differed as the bounds on the date did"
)

func isLimitAcrossSlots(r resp.Reply) bool {
	limits := []string{"a command that spans slots may have", "outside the slot of the first key", "under ONCE, or from ioredis, a watched transaction"}
	return r.Kind == resp.Error && slices.ContainsFunc(limits, func(limit string) bool { return strings.HasPrefix(r.Text, "CROSSSLOT "+limit) })
}

func leavesIDUnused(o order, r resp.Reply) bool {
	spec := kv.Lookup([]byte(o.words[0]))
	return r.Kind == resp.Null && spec != nil && spec.MayBlock() || strings.HasPrefix(r.Text, "NOSCRIPT") || isLimitAcrossSlots(r)
}

func show(r resp.Reply) string {
	switch r.Kind {
	case resp.Integer:
		return fmt.Sprint(r.Int)
	case resp.Array:
		return fmt.Sprint(showEach(r.Elements))
	}
	return fmt.Sprintf("%c%q", r.Kind, r.Text)
}

func showEach(replies []resp.Reply) (texts []string) {
	for _, r := range replies {
		texts = append(texts, show(r))
	}
	return texts
}

func sameInAnyOrder(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

// excusedAs counts a difference if it is allowed.
func (m *match) excusedAs(e excuse, allowed bool) bool {
	if allowed {
		m.counts[string(e)]++
	}
	return allowed
}

func (m *match) compare(s step, got, want sighting) error {
	differs := func(what string, got, want any) error {
		return fmt.Errorf("%s: %.700s\nand in the plain cluster: %.700s", what, fmt.Sprint(got), fmt.Sprint(want))
	}
	if a, b := showEach(got.others), showEach(want.others); !slices.Equal(a, b) {
		return differs("WATCH and the other clients got", a, b)
	}
	for i, o := range s.orders {
		a, b := got.replies[i], want.replies[i]
		if last := len(a) - 1; last >= 0 && (!slices.Equal(showEach(a[:last]), showEach(b[:last])) || !m.sameReply(o, a[last], b[last])) {
			return differs(fmt.Sprintf("order %d got", i), showEach(a), showEach(b))
		}
	}
	for _, key := range s.keys() {
		if a, b := got.contents[key], want.contents[key]; a.Kind != resp.Array || !m.sameButForDates(a, b) {
			return differs(key+" holds", show(a), show(b))
		}
		if a, b := showEach(got.reads[key]), showEach(want.reads[key]); !slices.Equal(a, b) || a[0] != a[1] {
			return differs("just after the reply, reads of "+key+" at two nodes got", a, b)
		}
	}
	if !sameInAnyOrder(got.keys, want.keys) {
		return differs("just after the reply, KEYS got", slices.Sorted(slices.Values(got.keys)), slices.Sorted(slices.Values(want.keys)))
	}
	for i, fate := range got.fates {
		isAbsent := !slices.Contains(want.keys, show(resp.Reply{Kind: resp.Bulk, Text: s.watchers[i%len(s.watchers)]}))
		if show(fate) != show(want.fates[i]) && !m.excusedAs(needlessAbort, got.moved && isAbsent && fate.Kind == resp.Null) {
			return differs("the watchers' transactions got", showEach(got.fates), showEach(want.fates))
		}
	}
	channels := maps.Clone(got.heard)
	maps.Copy(channels, want.heard)
	for _, channel := range slices.Sorted(maps.Keys(channels)) {
		if a, b := got.heard[channel], want.heard[channel]; !m.sameMessages(s, channel, a, b) {
			return differs("the subscriber heard of "+channel, a, b)
		}
	}
	return nil
}

func (m *match) sameMessages(s step, channel string, got, want []string) bool {
	if slices.Equal(got, want) || !m.varied.acrossSlots {
		return slices.Equal(got, want)
	} else if strings.HasSuffix(channel, "news") {
		return m.excusedAs(messageOrder, len(s.orders) > 1 && sameInAnyOrder(got, want))
	}
	lent := false
	for i := range s.orders {
		lent = lent || slices.Contains(s.lentKeys(i), channel)
	}
	possible := append([]string{"set", "expire", "del"}, want...) // a "set" with a TTL brings an "expire"
	invented := slices.ContainsFunc(got, func(event string) bool { return !slices.Contains(possible, event) })
	return m.excusedAs(eventsOutside, lent && len(got) > 0 && len(want) > 0 && !invented)
}

func (m *match) sameReply(o order, got, want resp.Reply) bool {
	switch name := o.words[0]; {
	case show(got) == show(want):
		return true
	case got.Kind != want.Kind || len(got.Elements) != len(want.Elements) || got.Kind == resp.Error:
		return false
	case len(o.parts) > 0 && len(o.parts) == len(got.Elements):
		for i, part := range o.parts {
			if !m.sameReply(part, got.Elements[i], want.Elements[i]) {
				return false
			}
		}
		return true
	case name == "SPOP":
		return m.excusedAs(randomChoice, sameInAnyOrder(showEach(got.Elements), showEach(want.Elements)))
	case strings.Contains(name, "RAND"):
		return m.excusedAs(randomChoice, true)
	case name == "KEYS" || name == "SCAN":
		return m.excusedAs(keyOrder, sameInAnyOrder(showEach(got.Elements), showEach(want.Elements)))
	case name == "TIME":
		return m.excusedAs(ownClock, true)
	case name == "MEMORY": // a record holds its version and its deadline, in as few bytes as they need
		return m.excusedAs(storedSize, max(got.Int-want.Int, want.Int-got.Int) <= binary.MaxVarintLen64)
	case strings.HasSuffix(name, "TTL") || strings.HasSuffix(name, "EXPIRETIME"):
		unit := time.Second
		if strings.HasPrefix(strings.TrimPrefix(name, "H"), "P") {
			unit = time.Millisecond
		}
		return sameButFor(got, want, func(_ string, a, b int64) bool { return m.sameTime(a, b, unit) })
	case name == "XPENDING" && len(o.words) > 3:
		return slices.EqualFunc(got.Elements, want.Elements, func(a, b resp.Reply) bool {
			idle := m.sameTime(a.Elements[2].Int, b.Elements[2].Int, time.Millisecond)
			return idle && show(a.Elements[0])+show(a.Elements[1])+show(a.Elements[3]) == show(b.Elements[0])+show(b.Elements[1])+show(b.Elements[3])
		})
	case name == "XINFO" || name == "XCONSUMERS":
		return m.sameButForDates(got, want)
	}
	return false
}

// sameButForDates allows for the dates in a reply, and for times that are labelled as idle. An absolute deadline, which falls on a noon, must be exact.
func (m *match) sameButForDates(got, want resp.Reply) bool {
	return sameButFor(got, want, func(label string, a, b int64) bool {
		isNoon := time.UnixMilli(b).Sub(birth)%day == noon
		return (label == "idle" || b > birth.Add(-day*1000).UnixMilli() && !isNoon) && m.sameTime(a, b, time.Millisecond)
	})
}

func (m *match) sameTime(a, b int64, unit time.Duration) bool {
	// PEXPIRETIME estimates the date of a relative TTL, and PTTL gives the least time that may be left until a date.
	const estimateWavers = 50 * time.Millisecond
	apart := max(a-b, b-a) - 1
	return min(a, b) >= 0 &&
		(m.excusedAs(laterDeadline, apart <= int64(m.slack/unit)) || m.excusedAs(estimatedDate, apart <= int64((m.slack+estimateWavers)/unit)))
}

// sameButFor asks near about the integers that differ, with the text that stands before each.
func sameButFor(got, want resp.Reply, near func(label string, a, b int64) bool) bool {
	var walk func(label string, a, b resp.Reply) bool
	walk = func(label string, a, b resp.Reply) bool {
		if a.Kind != b.Kind || a.Text != b.Text || len(a.Elements) != len(b.Elements) || a.Int != b.Int && !near(label, a.Int, b.Int) {
			return false
		}
		for i := range a.Elements {
			if !walk(a.Elements[max(0, i-1)].Text, a.Elements[i], b.Elements[i]) {
				return false
			}
		}
		return true
	}
	return walk("", got, want)
}
